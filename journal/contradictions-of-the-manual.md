# The 17 contradictions of the manual

**Found by** the reader who listed the promises of c8044460 (`../shared/PROMISES.md`). Where the stronger statement could hold, the product changed. Otherwise the text did.

| id | subject | resolution |
| --- | --- | --- |
| X1 | an old disk image | Product: [the PLC retains the file's version](version-in-the-plc.md). A site without a control block is a known issue. |
| X2 | P4 within 5 cm | Product: [most cases](open-gate-before-a-storm.md). The promise stands, and links to the open bugs that break it. |
| X3 | `causes` at any gauge | The promise stands, and links to the open bugs. |
| X4 | two full depths | Text. The audit has one: the commissioned depth, with a lower bound (`measure_site`). |
| X5 | a site without contact | Text: the README links to the local rule. |
| X6 | dry weather | Text: the README says what wakes the mesh. |
| X7 | added flooding | Product: [safe depths](safe-depths.md). The README gives the towns' figure and the abrupt storm's. |
| X8 | two results for 2014 | Text. The decade's figure is gone, and only docs/savings.md has the year's volumes. |
| X9 | acknowledged "only" with two replicas | Product: such a record [stays provisional](final-with-one-replica.md). The text now says that silent gateways are awaited for a limited time. |
| X10 | a spiking gauge | Text. A spike is implausible, and the gauge stays in use between spikes. `levels` has no depth during the alarm (`has_suspect_depth`). |
| X11 | a pump without a stop depth | Text: P1's cut-out applies where the model gives a stop depth, as rule 8 does. |
| X12 | `acknowledged` | Text: work also needs the dashboard to show the lockout in force. |
| X13 | who can end a lockout | Text: also whoever can read the deployment directory. The old copy without a login is KL2. |
| X14 | "nobody has to act" | Text: logs and lockouts go on. The page's limits list the rest. |
| X15 | faults "do no harm" | Text: that table has checks, and says that some cities fail them. |
| X16 | "four promises under any fault" | Text: those that apply to the policy and the plant. |
| X17 | `[[faults]]` | A misspelling of `[[fault]]`. |

**A wrong guess.** The first correction of X10 said that `levels` keeps the depth of a spiking gauge. The code drops it whenever the alarm is raised.
