# Changing shares while water flows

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

## Knowing what a site runs

The file in the deployment is what the site has confirmed. A text is saved as `.pending` before its first part is sent, so after any
interruption the site runs one of the two. While that is open, neither it nor its neighbours change. An installation is conditional
on the running digest, so a delayed datagram cannot undo a later change.

A new site starts on standby. Started in shadow mode, it would have held a share that its parent did not yet count.

## Bad configurations

Setting each number of a site's record to 0 and flipping each flag, about 80 cases, crashed the controller once: `is_owner = false`
at a gate. That is refused now. An empty `field.toml` passed as "all defaults", and would have moved every site to 127.0.0.1.
