# A command's failover repeated an override, waited too long, or did not happen (AC2, AC3, AC4)

**Found by** a tester, with two `watch` processes and two historians.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| AC2 | The first `watch` froze after an override had acted. Another operator replaced it. The command then gave it again at the next URL, and exited 0. | Each `watch` gives an order a new id, and any failure led to the next URL. | An override goes on only if no historian can have taken it: its login was refused, or its `watch` has had no ticket and answers 503. Otherwise the command exits 1, and says that it may be stored. |
| AC3 | A lockout spent all of `--wait-s` at a machine that reached no gateway, and latched after 64 s. | That option also prolonged the wait for a gateway's copy. | A request with `has_fallback` waits for the copy only 15 s for each historian. If no later URL takes the order, the first waits in full. |
| AC4 | Behind one DNS name, no order passed while the first `watch` was paused. | The next address was tried only if `connect` failed. | A single URL whose name has two addresses of one IP version counts as a list. |

| option | why not |
| --- | --- |
| Never repeat an override | A list whose first machine is cut off could then give none. |
| Send the first attempt's age | The limit of 10 s is below every timeout, which comes to the same. |
| One id at every `watch`, from a keyed hash of the account and the command's nonce | It would make each repeat harmless, and needs a key that all copies share across `rotate-keys`. Not built. |
| Probe the later URLs first | A frozen one would delay every lockout by 5 s. |
| Split every name | `localhost` would be two servers, and a later URL's slow lookup would delay the first. |

**Cost.** An override whose `watch` dies must be sent again by hand. A lockout is stored at both `watch` processes after 30 s without a gateway, and the second replaces the first.

A lockout or release that fails over is a new order. So in an outage of the backhaul, a release that its crew gave in those 30 s is refused, and must be sent again (BO2, found by a second tester).
A proxy that answers 503 after it has passed an override on would still cause a repeat.

**The first fix** also repeated an override after status 500, within a minute. With AC3's early end, the second tester got AC2 back by cutting the first `watch` off just after the override was stored (BO1). The ticket replaced that time limit.

**Tests.** `tests/peers/test_url_failover.py`, whose tests were seen to fail without the fixes, and `test_an_order_goes_to_the_next_url_if_a_watch_reaches_no_historian` with a long `--wait-s`, which was not run without them. The tester's three scripts exit 0.
