# Losses for which no copy exists (FD6, WC8, LH2 to LH10, DB3)

Each of these was reproduced, unless its row says otherwise. A fix would need a copy that the design does not make, so each has an expected failure.

## What the fault search excuses (FD6, WC8)

The search only counted the seeds whose losses it excused. It now prints each, with whether final records were lost and which disks were destroyed.

`fault_search --first-seed 62000001 --count 2000` has seven such seeds. Each destroys most disks of the city together with the store:

| seed | the store is lost or rolled back at | sites' disks are lost at | share of those disks |
| --- | ---: | ---: | ---: |
| 62000108 | 6,875 s | 6,861 s | 85% |
| 62000138 | 2,548 s, until 4,287 s | 4,236 s | 93% |
| 62000210 | 10,995 s, until 12,740 s | 11,909 s | 91% |
| 62000880 | 3,320 s, until 4,104 s | 3,442 s | 65% |
| 62001158 | 4,453 s, until 4,456 s | 4,464 s | 100% |
| 62001265 | 3,969 s, until 4,739 s | 4,180 s | 79% |
| 62001611 | 2,787 s, until 3,306 s | 2,874 s | 58% |

So no seed lost a final record with fewer than its four disks: the site's, the store's and both replicas'. That answers FD6, and no code can keep such a record.

## The others

| id | what is lost | why no fix exists | test |
| --- | --- | --- | --- |
| LH2 | A provisional record, with the store and its site's disk | Those are its only copies. Hiding it until it has replicas [saves nothing](record-without-a-replica.md). | `provisional_record_is_lost.py` |
| LH3 | Records beyond the replicas' window, with the store and the site's disk, and no backup | A gateway's disk is finite. `backup_needed` asks for the copy in time. | `Replicas.KnownBugRecordsBeyondTheWindowAreLostWithoutABackup` |
| LH4 | Records that have not left their site, with its disk | A site that is cut off must go on controlling, and has one disk. | `Replicas.KnownBugUnsentRecordsAreLostWithTheirSitesDisk` |
| LH5 | The records of a repeated epoch are in `conflicts`, and not in the views | A site whose counts are all old cannot tell. Giving its records new keys afterwards would be a new feature. | `Delivery.KnownBugTheCommandsOfARepeatedEpochAreNotInTheLog` |
| LH7 | Levels, if a second store is lost during a refill | Only the stores hold levels. | `PeerCopyTest.KnownBugLevelsAreLostWithASecondDiskDuringARefill` |
| LH9 | Damage that release 839d36b had scrubbed counts as verified | That release wrote a valid checksum and no mark, so such a row equals an intact one in every byte. The test rebuilds that state by deleting today's marks. | `DamagedStore.KnownBugDamageThatAnOldScrubberChecksummedIsVerified` |
| LH9 | `restore` omits an intact row without a checksum if the next cell is damaged | Nothing shows on which side of the cells' border the damage begins. Keeping the row could restore a wrong value, and the loss has a warning. | `DamagedStore.KnownBugADamagedCellCostsItsNeighbourWithoutAChecksum` |
| LH10 | No record becomes final while a start reads the replicas | A replica must be read before it is written, or the only copy of a record could be overwritten. | `Replicas.KnownBugNoRecordBecomesFinalWhileAStartReadsTheReplicas` |
| DB3 | Acknowledgements of alarms, with the only store | They never pass a gateway. Logging them there, as orders are, would be a new feature. A second historian or a backup keeps them. | `lost_store_loses_acknowledgement.py` |

## A second reading of LH5, LH7 and DB3

None has a small fix, so no code was changed.

- **LH5.** Both logs are stored, one in `conflicts`. In the views they would need a second key for one epoch, which is a change of the schema. Every reader that takes meter readings in the order of the keys would also need to know which boot came first.
- **LH7.** The test destroys the only disk that has those levels, while the manual's rule forbids it: the other store is `catching_up`. Sites and gateways keep no levels.
- **DB3.** The script loses the only store, and has no backup. A copy at the gateways needs a new kind of record in their logs.
