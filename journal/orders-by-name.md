# A lockout ends only by name

**Status.** Partly replaced. Lockouts still end by name, but [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) replaced the registers and the derived states.

This replaces the ids and precedence of [orders-in-force.md](orders-in-force.md) and [orders.md](orders.md).

## Problem

One number, an id taken from the historian's wall clock, was an order's identity, its precedence and its protection against replay.
An actuator held one lockout. On the released code:

- With an empty disk and a clock 20 minutes behind, a new lockout ranked below an old release, which then opened the latch.
- A second crew's lockout replaced the first, and either release freed both.
- A step back blocked all orders for its length, and an override given 30 days ahead lasted 30 days.

## Three jobs, three mechanisms

All decided by argument.

| job | option | verdict |
| --- | --- | --- |
| identity | a counter at the historian | Reused after a disk loss, so an old page or release names a new lockout. |
| | 31 bits of the client's nonce | Chosen. A repeat has the same id on any historian, which removed the request id, the reuse of ids, the 60 s lead and the wait of a lockout after a boot. |
| replay | keep the ids of ended orders in the module | Unbounded. |
| | lockouts apply always, and the historian removes a replayed one | Any relay could stop a pump for minutes. |
| | compare-and-set on a version in the module | Chosen. It costs one order at a time for each actuator, and a round trip after a disk loss. |
| precedence | a count of the actuator's orders for everything | Two disk losses can reverse it, and then an old release ends a new lockout. |
| | names for lockouts, and that count only for overrides | Chosen. |

## Room for several lockouts

A PLC keeps 16 bytes for each actuator.

| option | lockouts | verdict |
| --- | ---: | --- |
| A longer control block | 8 or more | Every PLC is reprogrammed, with its latch set, in step with its controller. |
| A version and 16-bit tags | 6 | A forgotten order collides once in 65,536. |
| A count and a checksum, with the list at the historian | any | A historian that has lost one cannot tell which of the others are held. |
| A version and 32-bit ids | 3 | |
| Four ids, with the key of the last command as the version | 4 | Chosen. A latched module applies only orders, so its key is a version. A released latch is a valid state of the new layout, so nothing migrates. |

Four is the weak point: a fifth crew is refused. A longer block would need only a longer array and a second report format.

A repeated command must not use up the four. Returning the author's existing lockout looked simplest, and is the first fault
again: its release may be on its way. The new one replaces it under a new id.

We kept four after looking again. The limit is on crews, not people: a larger job locks through one person in charge, as group
lockout procedures do with a lock box, and a lockout here does not replace the isolation at the site. A refusal is safe, names the
four holders and says not to start work. The alternative reprograms every PLC. This is an argument; we have no data from a utility.

## Two lockouts of one author

A lockout never waits for the catching up, so it could not name a predecessor that the historian had lost. Both stayed in the module.
Seeds 907766 and 820236 refused a third crew for that, and a full module would have kept the new lockout pending for good.

| option | verdict |
| --- | --- |
| The lockout waits for the catching up | Up to minutes without protection, and for ever if the site's log is gone. |
| Count authors, and evict a duplicate when the module is full | Evicting the later one leaves the crew with a lockout whose release may be in an unread copy. |
| The historian releases the earlier one | The log shows a release that nobody gave, and it cannot make space for a pending one. |
| Link them by sequence or date | Two disk losses reverse the first, and a clock step the second. |
| Link them once the earlier is restored, if the later was first sent after this boot | Chosen. No clock of another boot is involved. A lockout that the module holds can now apply again, only to remove its target. |

What is left has no safe order, and waits for the author's next lockout. An order has one target, so the other duplicate joins the end
of that chain, and only once the module holds the new lockout.

## Names

`crew 7` with a no-break space was another author: its lockout took a second word, and its release was refused with two names
that looked the same. Refusing such names would refuse a lockout for its spelling. Normalising them on entry would orphan stored
ones. So names are stored as typed and compared after NFKC_Casefold, by utf8proc. Letters of different scripts that look alike stay apart.

## Time

An override's deadline cannot be on the I/O clock, which takes the date at each boot. Storing the remaining time every minute costs
30,000 records a week and loses the controller's downtime. The PLC's own counter has neither problem. It wraps after 49 days, so the
site clears an expired override.

The search once moved only a site's wall clock, which decides nothing. With a modelled PLC it now steps the I/O clock as a deployment
does, by a boot. Shifting the samples in the host would have bypassed the driver's own conversion to the PLC's counter, which is what
is under test. The planted bug `override_ends_by_io_clock` leaves that counter out.

The historian sends the remaining time. Without each hop's wait, a relay that was paused would start an override after the
operator had been told `expired`.

One use of dates remains. A historian that restarts cannot tell downtime from a step forward, and counts both against a *pending*
override. Counting no downtime would run a stale override days later, which is worse.

Seed 950285 showed the other direction. An override expired while pending. Two hours later the historian lost its disk and returned with
its clock two hours behind, inside that override's dates, so it restored the copy as pending and the pump obeyed it. Never sending a
restored override needs no clock, but drops a confirmed order at every disk loss. It now also expires by a gateway's dates on its
copy and in its status, so several clocks must be set back. The site's date would not do: it is usually dead until the order reaches it. That evidence is in memory, and an old disk that already holds
the copy does not get it.

## What the search found

With three crews and a stepped clock, 10 of 400 seeds failed at first. No cause opened a latch.

- A release was acknowledged once its target had left the module. It can leave by replacement, with the replacement still to be
  released. A release by name now follows the replacements.
- A repeated release of a lockout superseded a pending override, through a rule for lockouts that are restored late.
- A repeated release by name left out an order that had been superseded while pending and was still in transit, and was
  acknowledged before that one had gone: 11 of the next 1,640 seeds.
- After a disk loss, a repeated lockout kept the target that the old disk suggested, and a repeated release the one in the site's
  log. Either latched a lockout again: one seed each in about 5,000.
- A report of several lockouts was not joined during a refill, and one lost its acknowledgement. Keeping newer records out of the
  way did not help, so each record now acknowledges its own lockout.
- Evidence that a release had been logged was kept in memory, and a restart in the middle of a refill lost it.
- A lockout that was repeated after a disk loss forgot which one it had replaced, and that one was latched again.

Two were faults of the checker: it took a release's date from a report that was older than the release, and a heartbeat that had
moved for a live historian.

Seeds 800000 to 809999 showed three more faults of the historian, and none of the checker:

- 809137 and 806289: a release by name missed an override that a pending lockout had superseded, and that the site obeyed
  meanwhile. It named an older override, and was acknowledged at once. Such an override is now a target until one of its
  successors is acknowledged. Any pending successor alone would be too wide: it would keep every old override a target.
- 806547: a release by name had two parts, and a disk loss had reversed the sequences of their targets. The operator's part was
  acknowledged 20 s before the other lockout ended. It now waits for every part, which it finds by their derived ids.
- 800352: a refill delivered the report of an override before its copy, and the site's record of the order was lost. The
  report's time is now kept in memory until the order arrives. A stored placeholder, as for lockouts, would survive a restart,
  but would count as a known order in the site's digest.

The search scales badly with `--jobs`: its threads wait for SQLite's allocator. Separate processes on a memory file system are faster.

## Latency

`lockout_benchmark` on Lindmere's `heavy`, seed 1, 500 lockouts; p99 of the time until a reader sees the acknowledgement.

| step | latched | acknowledged | with a tenth of the sites off |
| --- | ---: | ---: | ---: |
| the new protocol on the old transport | 135 s | 245 s | 245 s |
| 8 broadcasts of an order for 4; urgent items repeated in every cycle; a commit as soon as one arrives | 75 s | 155 s | 165 s |
| and urgent items forwarded on receipt | 65-75 s | 125 s | 120-135 s |

The three changes of the second row were not measured apart. The broadcasts alone explain its first column: over 1% of the first floods
died on the way, and waited 90 s for the retry. The early commit matters only in the simulator, since a deployment commits every second.
