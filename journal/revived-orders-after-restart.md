# A released lockout returned from a backup or a restart

**Found by.** A review of `restore --skip-damaged` suspected one way. Tests of the same rule on virtual time showed three more.

**How it showed.** The replicas had evicted a lockout's release, and the historian had lost its disk. The lockout latched again if:

- the historian started from a backup that held it;
- the historian restarted during the refill;
- its site was down during the refill;
- `restore --skip-damaged` later left out a damaged row.

**Cause.** The [rule against such orders](revived-orders.md) covered only those that the running boot had restored from a copy, and
kept their keys in memory. `restore` replays the copies in another process, which made a retired order authentic again. The rule also waited for the
site's complete log, while sending and copying waited only for a timeout.

**Fix.** The rule covers every order from an earlier boot. `OrderCopyIndex` reads the keys of the copies from the stored logs. An order
whose copies all precede a hole is neither sent nor copied until its site's log is complete. After a start, the renewal of a copy waits
for the catch-up, since a new copy would hide the hole.

**Failed attempt.** Suspending an order only for a hole in its site's log too. While that site is down, the hole need not be known.

**Cost.** Renewals wait some minutes after a start. If a gateway's log has a hole, a boot with live orders reads the stored copies once.

**Tests.** `EvictedRelease.*`.
