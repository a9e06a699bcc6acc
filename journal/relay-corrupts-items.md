# Logs waited behind a relay that confirmed items and corrupted them

**Found by.** The independent review of the manual's limits.

**How it showed.** No record of the sites behind the relay arrived until it was revoked, although a second gateway was in reach.

**Cause.** A site changed its route only when its next hop stopped answering.

**Fix.** A second authentic request for the same records, after their resend was reported committed, proves that the route loses them. The
site then avoids its next hop for 6 hours. If that leaves it no route, it takes the old one again: the other routes may lead back to itself.

A relay that drops the receipts too gave its branch no evidence. The historian now sends such a request through every gateway and site. If the
relay drops the statuses as well, the historian knows of no loss, so the site leaves a route that reports commits and brings no receipt. That
started only once 512 records waited, which took days at a quiet site, until [receipts-by-age.md](receipts-by-age.md).

**Tests.** `CorruptingRelay.P2TheSitesBehindItTakeAnotherRouteIfTheyHaveOne` and `P2ALogPassesItAlthoughItDropsTheReceipts`.

**Cost.** A site further up may avoid a healthy next hop, and take a longer route for that time.
