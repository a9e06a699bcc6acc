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

**Left open.** A store that lacks only levels, beside a peer that has been silent since the boot, shows no evidence, and leaves the phase.
