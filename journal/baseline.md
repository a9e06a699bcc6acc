# The baseline

The tag `baseline` is commit `b86b29a0bcfdc8eb80d0ecedca9e9d9d044ae96a`: the first on which every part was real and a storm
ran end to end, in the simulator and as processes. Nothing in it was tuned or optimised. Later versions are measured
against it.

River spill on Lindmere in m3, native plant, 24 h. Flooding was at most 7 m3. The audit was clean in all 18 runs, and under
`local` and `mesh` the balance closed to 0 ml from the historian's records.

| storm | EPA SWMM, passive | `passive` | `local` | `mesh` |
| --- | ---: | ---: | ---: | ---: |
| cells | 226,392 | 225,112 | 157,671 | 122,795 |
| cloudburst | 118,564 | 117,379 | 34,797 | 18,487 |
| double-peak | 209,685 | 210,065 | 116,827 | 96,869 |
| frontal | 235,560 | 234,993 | 141,925 | 125,755 |
| heavy | 428,927 | 428,105 | 337,562 | 321,638 |
| one-sided | 156,776 | 157,118 | 115,415 | 82,922 |
| total | 1,375,904 | 1,372,772 | 904,197 | 768,466 |

| measure | figure |
| --- | --- |
| `cells`, 24 h, one thread, on a shared and loaded machine | `passive` 1.4 s, `local` 41 s, `mesh` 111 s |
| first 6 h of `cells` as 2,402 processes at `--speed 20`, same machine at a load of 40 to 75 on 32 cores | clean audit; 118,159 m3 against the simulator's 117,920; 10,753 deadlines missed |
| Astlingen under `mesh` | clean audit; 78,308 m3 to the river and 1,442 m3 of flooding |
| gate reversals in the worst hour | 24 |

What was wrong with it:

- `passive` matched SWMM within 1%, which hid that the plant stored about 11% too little water behind a closed gate.
  Only a comparison under control showed it. So these `local` and `mesh` figures are too high for the law's sake alone.
- 26 of the first 1,600 fault seeds broke P4, all after a hardware trip ([fault-search.md](fault-search.md)). The fault
  tests that cover this fail on that commit.
