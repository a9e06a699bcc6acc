# A historian called itself complete when a source fell silent (LM10, LS4)

**Found by** two testers. On a backhaul with 15% loss, an empty store had the phase `running` with 216,363 of 500,000 records. With the link to its peer cut, one left `catching_up` with a third of the records and no levels,
so the manual's rule let the operator replace the only disk that had them.

**Cause.** One timeout served two purposes: orders must not wait for a dead machine, and readers must know what is missing. A replica also counted as silent by its oldest open request, so one block that was lost six times sufficed.

**Fix.** Orders keep the timeouts, now measured from the last reply. What readers see needs evidence, and is stored, so that a restart does not forget it:

- A site that gets a gap while it catches up is in `sites_with_open_gaps` until the replicas have been read. One silent gateway is tolerated, since each record has two replicas, unless another replica was empty.
- A peer is in `heartbeat.awaited_peer_bits` until all its records and rows have been copied. It gets there if it has answered in this boot, if a replica had records that the store lacked, if a gap opened, or if the store of a second or third historian is new.

| option | verdict |
| --- | --- |
| always wait for a silent peer | a plain restart beside a dead peer would be `catching_up` for good |
| wait only if the peer has answered in this boot | misses a link that is down from the start, and a restart during the refill |
| every empty store waits | so would the first historian of a new deployment, until the second is installed |

**Tests.** `Replicas.P2ASiteIsMissingUntilALossyOrInterruptedReadOfItsReplicaHasEnded`, `Replicas.P2AGapStaysOpenAcrossBootsUntilTheReplicaHasBeenRead` and `PeerCopyTest.ARefillThatASilentPeerInterruptsIsCatchingUpAcrossBoots` fail without the fix.

**Cost.** Schema 8. A peer that dies in the seconds between its first answer and the end of the first comparison keeps the phase `catching_up` until it returns, is replaced or is removed with `--abandon-history`.

## A store that lacked only levels

The first fix left this open. After an outage of the historian, the sites' rings return every record, so no gap and no replica shows a loss. But the levels of that time are only in the peer's store.
Beside a peer that had been silent since the boot, the historian left `catching_up`, and the manual's rule then allowed replacing that peer's disk.

| option | verdict |
| --- | --- |
| wait only if a gateway's drop notice shows that the peer ran meanwhile | a gateway forgets that at its reboot, and in dry weather it takes an hour to drop anyone |
| do not wait if the peer was already silent before the outage | it may have run in between |
| wait after any restart | a restart for `apply` or an upgrade loses nothing |
| wait if the stored heartbeat is over 60 s from the boot, or a gateway has dropped this historian | built, and undone. A shorter outage misses at most one status of each site, which the boot's status round replaces. |

A tester showed that this attempt was worse than the bug:

- Readers rank a store that is catching up below one that is cut off. After a reboot of the only historian with contact, every `watch` read the cut-off one's store, and a spill raised no alarm.
- With three historians and one dead, the first could stay `catching_up` for ever, if the second was still starting at its first answer.
- It was incomplete. A historian that is restarted inside a partition has no downtime and forgets that it was dropped, so it showed `running` with 24 of 117 levels.

**The second attempt** leaves the phase alone, and uses no duration. After each boot, every peer is in `heartbeat.uncopied_peer_bits` until one pass over its levels has ended. A silent peer gets there too while a gateway is unreachable.
Such a bit raises `missing_history`, in the transaction that ends the phase, and the manual's rule for replacing a disk names both. A peer that returns from a silence is read again from the stored cursor. A third historian that lacks nothing stands for the silent one.

**Tests.** `PeerCopyTest.ARestartBesideASilentPeerIsMissingHistoryUntilItsLevelsAreCopied` and `APartitionFromThePeerAndAGatewayIsMissingHistoryUntilTheLevelsAreCopied` were seen to fail without the fix.
They replace the tester's script, which accepted only the phase as a sign. Its run now had the alarm, with 69 of 111 levels.

**Cost.** The store cannot tell whether the silent peer has anything, so any restart beside a dead peer raises the alarm, until that peer returns, is replaced or is removed.

## A peer that was catching up at its first answer

`was_catching_up` was sampled once for each boot of a peer. With three historians and one dead, a new store therefore stayed `catching_up` for ever if the other had also just started.
Now a peer that has caught up is read once more, and then stands for the dead one. `PeerCopyTest.APeerThatHasCaughtUpStandsForADeadThirdHistorian` was seen to fail without that.
