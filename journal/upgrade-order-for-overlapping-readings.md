# The upgrade stopped at a reading that overlaps the control block (MT5)

**Found by** a tester of maintenance. The upgrade to c804446 restarted the new programs first, and moved such a reading afterwards. A site whose reading overlapped the larger control block refused its file, and so could not take the `apply`.

**Fix.** The changelog now moves the reading first, with the old programs. No code changed. `maintenance/upgrade_stops_at_overlapping_reading.py` follows the changelog's order, and passes from 839d36b. The project has no test of its own for it.
