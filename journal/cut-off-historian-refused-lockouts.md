# A cut-off historian refused the lockout of a free actuator

**Found by** a tester (CR3). Four crews locked out and released in turn. The fifth was refused, for as long as the first historian was cut off.

**Cause.** That historian took each lockout and no release, and refused on that view. A refusal ends the command, so the peer was never asked.

**Fix.** [Only a current view refuses](orders-with-different-views.md). The same holds for the refusal of an override for unread gateway logs, while a peer that may have them is silent.

**Cost.** If no historian has contact and the PLC looks full, the command exits 1 and says so.

**Test.** `FaultSearch.PartitionsFrom*`, by the rule "lockout refused". It used to excuse any refusal that named a full PLC.
