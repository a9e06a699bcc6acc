# A city that does not drain under long loss bursts (open)

**Problem.** `benchmarks/failures.py` judged no harm until it was given the verdict. Of 600 runs in 60 new cities, one then failed: `old-town/120/880040/cells` with `burst_s = 30` still stores 6,700 m3 more than `passive` after three dry days.
The next storm would find it full. With bursts of 10 s it has drained after 30 h.

**Trace.** The inlet is empty, and its pressure is low. The regulator R2 could pass 167 L/s and passes 29 on average. Every few minutes its holding dips, at times to 0, and P4 closes its gate.
The holding is back within a minute, but the gate has no reversal to spare for an opening by choice, so it stays nearly shut for 15 minutes. The sites upstream see R2's pressure and keep their water.
Some dips follow two lost reports, after which the grantor takes the branch's last release for its demand. Others come when the relay below has only its share. Not every dip was explained.

| option | stored after 30 h, m3, in 6 radio seeds; `passive` 1,400 |
| --- | --- |
| **as it is** | 5,595 to 8,198 |
| at a low pressure, each demand is met up to its share first | 5,325 to 6,658 |
| the same at any pressure | 1,661 to 7,070 |
| at a low pressure, no grant is under the share | 1,428 to 7,153 |
| the same at any pressure | 1,505 to 6,882 |
| a briefly silent branch keeps its last demand | 7,930 to 8,410 |

**Wrong guess.** That the dips under the share are the whole cause. Without any, four of six seeds still do not drain.

**Plan.** The closings use the reversals that the openings need. After the rain, a gate whose state comes and goes should stay at the flow of its share, and take no loan until it has had state for some minutes.
