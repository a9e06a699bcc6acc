# The targets on speed, and what was measured

Each entry has the method, the limit and the options. Times of a deployment are on its own clock. Most runs shared a loaded machine; those of `cells` and of the full-size check did not.

| target | before | after | verdict | entry |
| --- | ---: | ---: | --- | --- |
| a lockout after an outage of 6 h: p99 of 120 s | 212 to 230 s | 95 to 102 s | met in the simulator; one lockout on 200 processes took 16 s | [backlog-transfer](backlog-transfer.md) |
| the same after the loss of an old store | 163 to 237 minutes | 37 to 41 s | met by single lockouts on 40 processes; no p99 | [lost-store-blocked-orders](lost-store-blocked-orders.md) |
| all logs of 2,400 sites after that outage: 10 minutes | 530 to 1,230 s | 275 to 335 s | met in the simulator; 200 processes took 285 s | [backlog-transfer](backlog-transfer.md) |
| a full replica at 10% loss: 2 minutes | 1,588 s | 7 to 24 s | met, with a replica that was 91% full | [backhaul-window](backhaul-window.md) |
| a peer's records at 300 ms and 10% loss: 20,000 a second | 560 to 620 | 56,000 to 73,000 | met | the same |
| 2,400 sites behind one gateway: 10 minutes, and none falsely silent | over 58 minutes; 66 | 340 s; 0 | met in the simulator; 1,600 processes took 201 s | [statuses-behind-one-gateway](statuses-behind-one-gateway.md) |
| a month's report from 70 million records: 10 s | 114 s | 5.5 to 6.0 s | met | [period-index-in-postgres](period-index-in-postgres.md) |
| the full-size check on real disks | passed | passed | met at speed 10; it failed once at 20, and always at 40 | [deployment-on-real-disks](deployment-on-real-disks.md) |
| `cells` on 1 thread: 17 s | 25.5 s | 25.6 s | **missed** | [storm-main-loop](storm-main-loop.md) |
| on 16 threads: 4.5 s | 9.5 s | 5.6 s | **missed** | the same, and [commissioning-speed](commissioning-speed.md) |
| on 32 threads: no slower | 11.8 s | 5.2 s | met | the same |

## Left to try

- A single record still takes up to 697 s at 22% loss, because a lost frame waits for the next batch at each hop. An earlier repeat costs airtime in every storm.
- The simulator's historian waits for each commit before it sends receipts, which is about 0.5 s on 16 threads.
- In `cells` the mesh rests only after 17.8 hours, which costs about 2 s on one thread. From hour 12, at most six sites send commands in any hour, and `N1390` is the last. Why they drain so slowly is not traced.
- Commissioning simulates 93 hours, of which 69 are one dependent chain. Fewer would change the safe depths.
- An overloaded cluster still reports P2 as broken (LM8), and one disk still limits a cluster's speed (CU5). Neither was attempted.
- The effect of the new statuses on control's airtime was not measured, and most changes of the stores were not timed singly.
