# Changing shares while water flows

**Status.** The warm start that it proposes was built and left out; see [handover](handover.md).

## Problem

Sites change one at a time, and any of them may be cut off for days. In every mixture of two versions, no pipe may be promised more
than either version promises it.

## Options

1. **Three global phases**: everyone to the lower of the two shares, then the new tables, then the rises. Simple, but each site
   reboots up to three times, and one silent site stops the city's change.
2. **One change for each site, in an order.** A branch whose share falls goes before its parent, and one whose share rises goes after
   it. Any orientation of a tree's edges is acyclic, so an order exists. A silent site blocks only what depends on it. Chosen.

"Before" means settled, not just installed: the parent waits until the branch no longer inherits the allocation of its last boot.

## Wrong guesses

I argued on paper that the two rules also cover added and removed sites. A test that draws two versions of a 12-site sewer, and takes
the sites in a random allowed order, found three counterexamples in turn:

| seed | flow against limit | cause | rule added |
| ---: | --- | --- | --- |
| 159 | 9 > 7 | not traced; I suspected a branch that moves from a removed site to a new one | the first site in service downstream waits for a branch that moves |
| 1,439 | 5 > 3 | not traced; I suspected two removed sites in a row | the first site that stays waits for each removed one |
| 4,236 | 11 > 10 | the same, after an interruption between the two | sites retire from upstream down, which replaced the last rule |

It now passes 25,000 seeds, half of them with the order computed anew after every step.

The first real rollout hung: the sites that waited for N7 polled its status, and those requests used up the turns in which its
configuration would have been sent.

Shares were not the whole of it. Under the demand-curve law the rehearsal test failed 9 runs of 10, for two reasons. Its checker
counted a branch twice while a site inserted below it was in service and the branch still named its old parent. In 2 of those runs
the branch also still held a loan from the old parent, above the new site's first offer. A new site now goes into service one loan
period after its parent has dropped those branches. The command times that wait, so an interruption only starts it again.

## Knowing what a site runs

The file in the deployment is what the site has confirmed. A text is saved as `.pending` before its first part is sent, so after any
interruption the site runs one of the two. While that is open, neither it nor its neighbours change. An installation is conditional
on the running digest, so a delayed datagram cannot undo a later change.

A new site starts on standby. Started in shadow mode, it would have held a share that its parent did not yet count.

## Bad configurations

Setting each number of a site's record to 0 and flipping each flag, about 80 cases, crashed the controller once: `is_owner = false`
at a gate. That is refused now. An empty `field.toml` passed as "all defaults", and would have moved every site to 127.0.0.1.

## What changes cost in a storm

The target was at most 3% more spill. On eight machines, all the changes together raised river spill from 3,228 to 3,722 m3, or 15%.
`passive` spills 20,747. I then took the changes one at a time in the simulator, with a crash of 1 s for each restart, one every
5.7 s. Each row is four seeds.

| change | mean river spill, m3 | range |
| --- | ---: | --- |
| none | 2,890 | 2,740 to 3,186 |
| the lower limit and the new site | 2,995 | 2,903 to 3,184 |
| one gate cut off, as by `revoke` | 2,970 | 2,859 to 3,133 |
| restart in order of index, as on the machines | 3,397 | 3,228 to 3,627 |
| restart the lease tree by depth, root first | 3,326 | 3,209 to 3,469 |
| the same with its relays first | 3,273 | 3,113 to 3,402 |
| restart the lease tree by depth, leaves first | 3,190 | 3,059 to 3,279 |
| restart only the 17 sites of that tree that have no actuator | 2,877 | 2,784 to 2,978 |
| restart all but those | 3,267 | 3,071 to 3,445 |

I expected the relays to be the cost, because a relay grants nothing for six minutes after a boot. They cost nothing. The gates are the
cost, presumably because each holds 0 until a grant echoes its epoch, grants nothing meanwhile, and has lost its estimates. `restart`
now goes leaves first, which is the best of four orders and still misses the target.

The next step would be a warm start. A planned restart could hand its waiver, its branches' counts and its estimates to the new
process, so that rule 5 need not assume the worst. That changes the lease protocol, so the spin model comes first.
