# Correcting a PLC's address booked water

**Found by.** The independent test of the operator's tools.

**How it showed.** Two sites' `modbus.tcp` were swapped. The `apply` that corrected them booked the difference of their meters, 90 m3, as an exact spill.

**Cause.** A meter's revision covered its register, but not the PLC that has it.

**Fix.** Another endpoint or unit at the same site is a new revision.

**Test.** `MeterIdentity.AnotherPlcAtTheSameSiteIsANewRevision`.

**Cost.** What spills across the `apply` of a PLC's new address is unknown.
