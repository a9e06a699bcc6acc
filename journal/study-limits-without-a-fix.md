# The remaining limits of studies (SI1 to SI7, FD3)

Each of these was run again, and now has an expected failure.

| id | what we ran | why it stays |
| --- | --- | --- |
| SI1 | 39.37 in for one day, which is the flag 999.9 mm, is read as rain with no warning. | No fix: the world's record for a day is higher, and an unmarked outage has the same rows as a dry spell. |
| SI2 | Beside a large tank, a steep conduit stores 875 m3, and 231 when it is split. | [A trade](steep-conduits.md) against SWMM's references, which have the same error. A lower `kMaxExcessFraction` was not tried. |
| SI4 | With 20% too little area, `replay` gives a saving of 814 m3 for 1,007. | No fix: the case without control exists only in the model. |
| SI6, FD3 | Of 120 towns (seeds 100 to 219) at the tolerance of a large record, six have an outfall that is over 1% off in a year: by 0.1 to 22 m3, and 34% at most. No count differs. | Each has a mismatch at a cut, and they were not traced further. A segment that starts in parallel cannot know the phase of a pump's cycle, and joining every cut makes the study serial. `--cut-tolerance-percent 0` does that. |
| SI7 | On SWMM, P3 has no verdict. | No fix: SWMM does not conserve water. |
