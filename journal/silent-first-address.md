# A silent first address blocked `stormmesh lockout URL`

**Found by** a review (R1), by reading.

**Cause.** One timeout covered all addresses of the name, and its expiry ended the whole attempt.

**Fix.** Each address has its own 5 s.

**Test.** None in the project: it needs a name with two addresses.
