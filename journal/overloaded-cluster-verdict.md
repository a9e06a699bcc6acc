# An overloaded cluster reports P2 as broken (LM8, a first attempt)

**Found by** a tester. 100 sites with `--io modbus` on one core, at speed 5,000 and with no fault, end with about 50 logs that have "not reached the historian in full", and the verdict `BROKEN`.

**Cause.** The launcher ends the drain after `--wait-s`, and the audit takes the rest for violations.

**Tried.** Renewing that timeout whenever the historian stores a record. The tester's case then had not ended after 300 s, on a core that other work shared, so the change was undone.
With 30 sites at speed 100,000, 5 s of waiting gave 80 records and 45 s gave 127: the logs arrive, but far too slowly to wait for.
A test that throttled the historian alone passed without the change, so the historian is probably not what holds them up. A verdict of its own for a run that could not keep up is untried.

[A later entry](overloaded-modbus-cluster.md) has the cause and the fix.
