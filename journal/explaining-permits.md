# Showing why a site holds no water

**Problem.** With rain permits, most sites hand over several times in a storm. The pages showed only "returned to its own operation", and nothing said what that had cost.

**Where the reasons come from.** Commissioning again in `report` would follow the present release and the present scenario, and a deployment's dashboard has neither the model's hydraulics nor the time.
The audit's manifest lacks the reasons, and a deployment has none. So each run and deployment keeps `storage.json`: 211 kB for Lindmere.

**The present state.** Three bits in each status would be timely and cheap to read, but change the radio's traffic and two stored formats. The dashboard reads each site's newest `permit` record instead.
On SQLite that scans back through the site's log, all of it for a site that was never revoked, so the result is kept until something more arrives from that site. The price is the log's delay. Not measured: a store of a year.

**The cost of a revocation.** The water in the revoked reaches is easy to sum, but it is not the cost: some of it would have spilled anyway, and some is stored again. Only another run gives that, so the report simulates unrestricted storage, and
only if a gauge had an effect. For 6 h of Lindmere's `cells`, under the first revocation rule, it showed 89,295 m3 of 181,405. The first report took 39 s with all baselines, on a loaded machine.

**Wrong guesses.** A link for each covering gauge made thousands of buttons on Lindmere and broke the lines on a phone, so the gauges are text. A sixth entry in the header overflowed 390 px.
Sites in mode `local` were counted as storing always, or as a gain for more gauges.
