# Over a slow link the bridge reconnected without end (R7)

**Found by** a review of the code against the MQTT specification.

**How it showed.** Reproduced with 24 sites, `keep_alive_s` 6 and a link of 1,600 bytes/s: the session ended after 12 s with "no answer within keep_alive_s", before the births had arrived.

**Cause.** The bridge gave all births to libmosquitto at once, and the PINGREQ queued behind them.

**Fix.** It publishes a message only when the library's queue is empty. `TCP_NOTSENT_LOWAT` keeps the kernel from taking the whole burst in its place.

**What remains.** A single message must still fit into `keep_alive_s`. The largest is the node's birth.

**Test.** `test_births_that_take_longer_than_two_keep_alives_arrive_in_one_session`, which fails on the programs of 210266ca.
