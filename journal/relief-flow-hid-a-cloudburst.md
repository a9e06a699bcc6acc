# A relief pipe hid a cloudburst

**Status.** Replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares, and with them the detector that this entry corrects.

**Found by** the independent test of 39f8c84, which caused it. Two gated reaches in series flooded 36 m3 at the design storm, and none without control.

**Cause.** The lower site deducted the capacity of a relief pipe into its own reach from the runoff that the upper site reported. So it stayed full while the upper one emptied.

**Fix.** Commissioning gives `branch_regulated_flow_m3s`, the part that enters above a reporting site. Only that is deducted from reports. An older record has 0 until `apply`.

**Cost.** Of 100 such cities at 70 to 100 mm/h, 1 adds flooding in place of 7. They spill 5% more.

**Tests.** `AReliefPipeIntoTheSitesOwnReach`, and `FaultSearch.P4Regression70002122` for the deduction that remains.
