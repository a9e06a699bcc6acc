# The SCADA bridge

**Problem.** A review found no way into a utility's SCADA: a custom bridge had to poll SQL or `/api/state`, which names sites by index.
Sparkplug B won over OPC UA and DNP3 because Debian 12 has a broker and a client library for it, and no C++ library for either of the others.
The rules below were checked against the text of the Sparkplug specification and the source of libmosquitto 2.0.11.

## Where it runs

| option | why it lost |
| --- | --- |
| in the historian | A slow or hostile broker would share a process with the logs and the lockouts. |
| in `watch` | A restart of either would stop the other, and `watch` holds the keys for orders open. |
| a client of `/api/state` | It needs a login, names come only from the HTML page, and a dead `watch` would blind SCADA too. |
| a program of its own, linked to libmosquitto | Debian has no static library, so the whole package would depend on it. |
| **`stormmesh scada`, which reads the store and loads libmosquitto at first use** | Chosen. It shares `LiveStateReader` with the dashboard, so both agree on what is stale. |

One thread serves the session and waits for each [read of the store](frozen-store-left-scada-good.md). With libmosquitto's network thread, a bridge that hangs would leave the session alive and every value good.
This one misses the keep-alive, and the broker sends the will. The library's reconnection also repeats the old will, with the old `bdSeq`.
Its non-blocking connect tries only a host's first address, and under TLS takes a refused connection for one in progress. So the connect blocks, under a timer.

The payload is written with protozero, which is header-only. libprotobuf or nanopb would need the specification's `.proto` file in the repository and a code generator, for 15 fields.

## The model

- **One edge node with a device for each site**, against a node for each site: 2,400 TLS connections, with deaths that the bridge would have to fake.
- **An outage is a `DDEATH`**, as the specification requires. That makes every metric of the device stale, so an alarm `down` on the device could never fire. It is on the node, as `Reachability/SITE`.
  The qualities are sent before the death too, for consumers that keep no session state.
- **Outfalls are on the node**, so a meter that moves to another site keeps its tag.
- **Stale is the historian's verdict, not an age.** A threshold of minutes would mark every healthy site in dry weather, and one of over 30 minutes would hide a crash in a storm.
- **A birth has the present time**, and `Sample Time` the age. A host dates a death by its own clock, and a value from before it may be ignored. No such host was available to confirm that.
- **No aliases.** Births of 2,400 sites are 3.0 MB either way, and data is some tens of messages a second. Names keep a message readable by itself.
- **The data type is in every metric**, against a SHOULD NOT: Eclipse Tahu's JavaScript decoder returns null without it.
- **Names are percent-encoded.** Replacing by `_` gives `A/1` and `A+1` one topic. The encoding of file names was not reused, because it also escapes every non-ASCII letter.
- **No store and forward.** The historian has the history, and a queue would delay the present after each outage.

## Wrong guesses

- I expected mosquitto to drop a burst of births above `max_queued_messages`, and the host to ask for rebirths for ever. On loopback a subscriber that took 2 ms for a message got all 4,801 at the default of 1,000,
  probably because the socket buffers hold them. The broker's source does drop above the limit, so the manual still asks for 10,000.
- The benchmark first reported levels that never arrived, and each correction was to the benchmark. I did not trace the single cases.

| it counts a level as delivered when | levels | median, s | p99, s | worst, s |
| --- | ---: | ---: | ---: | ---: |
| the same value arrives | 5,493 | 0.91 | never | never |
| that or a later one of the site arrives, and only a site's newest row counts | 3,590 | 0.83 | 1.32 | 2 never |
| and a suspect level, which the store has as null, matches bad quality | 7,883 | 0.65 | 1.14 | 65 |
| and the host may hold it already, since a level that returns within one read is no change | 7,512 | 0.55 | 1.14 | 1.29 |

The first two ran without optimisation. The delay is the period of reading, 1 s: a read of 2,400 sites takes about 50 ms of CPU time, so a shorter period would buy little for the target of 5 s.
