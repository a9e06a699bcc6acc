# A quiet site asks for a receipt by age

**Problem.** A relay that confirms items and discards them, with statuses and receipts, was noticed only while a receipt was due: after 512 records, which takes a
quiet site days. Avoiding it then took commits in 45 different minutes, which a site that has stopped logging never sees.

| option | verdict |
| --- | --- |
| the historian floods a request to each silent site | Free without faults, but every dead site costs the whole city a flood every 10 minutes for good. |
| avoid the next hop once a receipt is 45 minutes late | An outage of the historian would send every site on a detour. |
| send the unreceipted records again | Up to 512 records as a probe. |
| **ask by age, and probe with an empty absence while no receipt comes** | Chosen. The existing count of commits decides, and an outage leaves one probe in the spool. |

The age is 6 to 12 hours, in eight steps by site. All sites boot together, and one gateway answers four receipts in 5 s, so 2,400 at once would take 50 minutes and look like
a discarding relay. That is arithmetic; a single age was not run.

**Cost.** Lindmere, `cells`, 24 h, one run each: 17.30 million frames before and 17.55 million after (+1.4%), and 28.4 and 28.0 s of CPU.

**Test.** `P2AQuietSiteGetsPastARelayThatDiscardsItemsAndStatuses`, in which the site logs nothing after the loss.
