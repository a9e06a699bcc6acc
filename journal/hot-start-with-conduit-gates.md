# SWMM refused a hot start with a gate on a conduit

**Found by** the independent test of the clients. The run exited 2 with SWMM's ERROR 333.

**Cause.** The file lacked the gate's junction and orifice.

**Fix.** `append_conduit_gates` adds them to a copy: the junction at its node's water level, and the orifice open, with the pipe's flow.

Without dynamic wave routing, a gate also turns its junction into a storage node at the end of the model, so that node's record moves too.

**Test.** `test_a_hot_start_is_taken_with_a_gate_on_a_conduit`.
