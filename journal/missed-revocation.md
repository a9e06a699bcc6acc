# A historian that missed `revoke` took the revoked gateway's records (KL1)

**Found by** a review; see [fifth-review-of-checks](fifth-review-of-checks.md). Its peer copied them, and a return had 50 m3 from a revoked controller. A deployment's only historian had the same fault.

**Cause.** Only `revoke` told a historian.

**Fix.** `revoke` also gives its notice to every gateway. A historian asks the gateways and its peers for their notices, every 2 s. A notice is a tag under the revoked site's key, so no stolen gateway can forge one.
The historian then rewrites its own file, with the raised generation, so that an old copy of `DIR` cannot undo it.

After a start, or a pause of 3 s, it defers the sites' messages until all have answered, for at most 20 rounds of 50 ms. What it should do if nobody answers was the hard part, because it cannot tell a stolen gateway from the last survivor:

| option | verdict |
| --- | --- |
| take everything after the timeout | the reported case stays |
| take nothing until a witness answers | no lockout is acknowledged, and the whole city is hidden |
| store the records and delete them later | a return could already have them, and peers copy them |
| withhold only the gateway's own key (chosen) | what it relays is tagged by other sites and is stored; its own records stay in its ring, and are requested again |

The key is withheld only with a second historian and at least two witnesses, so that it takes two failures and a restart to hide one site. Otherwise a single dead gateway or historian would do so.

**Tests.** The three of `tests/peers/test_revocation.py` fail without the fix. The first replaces the expected failure.

**Cost.** With a dead gateway or peer, a start takes the sites' messages a second later. `revoke` now also names a gateway that does not answer, and exits 1.
A tester found that the withheld key also delays releases. With two gateways, a dead peer, a dead gateway and a restart, a release given about 270 s after the restart took 391 s, against 175 s at c8044460.
Another run gave up after 310 s. Lockouts took under 30 s in both versions.

**Left open.** A historian that reaches no witness with the notice still takes the records: the only historian with all other gateways down, one that stays cut off from all of them while it runs, or one whose witnesses missed `revoke` too.
The end of a partition was [fixed later](healed-historian-takes-revoked-records.md).

That rest has no fix. Such a historian receives the same messages as one whose gateway was never revoked and is the last survivor, so it must treat both alike, and refusing the survivor confirms no lockout.
`revoke` exits 1 and names the historian that it has not reached. The expected failure is `test_a_historian_without_a_witness_rejects_a_revoked_gateway`.
