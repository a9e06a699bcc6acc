# The test of a resumed run depended on the radio's draws

**Found by** CI, after reports began to carry their age: the resumed run had 124 more decisions than the unbroken one, where 120 ± 2 were expected.

**Cause.** The boot at the checkpoint changes the radio's random draws, so each of six later wakes moved by up to two decisions. The sum had been 0 by chance. The product was right.

**Change.** That test now has a radio without loss and with a fixed delay, and keeps its limit of 2. Nobody else has checked this replacement yet.
