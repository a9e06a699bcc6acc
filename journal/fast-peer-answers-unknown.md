# A peer whose clock is ahead answers `unknown`, "no longer sent", and the override then starts (TL6)

**Status.** Fixed; see [peer-override-called-unknown](peer-override-called-unknown.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** ORD3, ORD19 (no date decides an order).

**How it shows.** CR1's wrong answer without its 3-minute outage. The second historian is 600 s ahead, and the site is paused for 60 s. The command exits 0 with `unknown`, and the gate
moves about a minute later. A fix of CR1 that only widens the 180 s would leave this.

**Cause.** `services/historian/historian.cpp:297-299` compares its own clock with the peer's `submitted_ms`.

**Script.** `tests/known_bugs/scripts/fast_peer_answers_unknown.py`
