# A gauge of another network was listed as covering a site (CL8)

**Found by** the tester of control. With 34 gauges in two separate sewers, a cell over a gauge 90 km away made the audit report P4 as broken.

**Cause.** Above 32 gauges, neighbours in a list share a zone, also across two trees. That is harmless on the radio, but the storage plan and the audit took every gauge of a covering zone as reachable.

**Fix.** Both count only the gauges of the site's own tree. Giving each tree zones of its own fails with over 32 trees.

**Test.** `RainPlan.AGaugeThatSharesAZoneCoversNoSiteThatItsLevelCannotReach`. The audit's part was checked only by the tester's script.
The new tests of this bug were seen to fail without the fix.
