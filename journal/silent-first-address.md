# A silent first address blocked `stormmesh lockout URL`

**Found by** a review (R1), by reading.

**Cause.** One timeout covered all addresses of the name, and its expiry ended the whole attempt.

**Fix.** Each address has its own 5 s.

**Check.** In a network namespace whose `localhost` had a silent first address, the old command failed after 5 s, and the new one was acknowledged after 10 s. The project has no test for it, since that needs its own `/etc/hosts`.
