# An epoch was used twice

**Status.** Partly replaced. [epochs-and-clocks](epochs-and-clocks.md) has today's rule for epochs, in which a clock only raises one.

**Found by.** The independent tests of the log, of the operator's tools and of the PLC interface.

**How it showed.** After going live on a new controller, after a PLC and a controller were replaced, or from an old disk, a
site booted into a used epoch. Its records vanished as duplicates or conflicts, and a lockout showed as in force on a free
gate. A site with a new disk and no control block also never booted without the historian.

**Cause.** One count was trusted alone, although a PLC lacks the epochs of shadow mode and either may be replaced. The
historian kept no announced epoch. A receive window took the new boot's items for duplicates.

**Fix.** Only two counts that agree, or the historian's answer, allow the next epoch. Otherwise the site takes one from its
clock. Sites announce their epoch with the boot's time, the historian stores that, and a repeat or too low an epoch causes
another boot. A receive window restarts for a spool that starts again. The answers also end the false warning that the
historian is silent. Booting at once and renaming the records after a repeat was rejected: the PLC has seen their keys, and
those already stored would count twice.

**Tests.** `BootSequencerTest`, the three epoch tests of `Delivery`,
`test_p2_a_new_controller_that_goes_live_does_not_repeat_the_epoch_of_shadow_mode`.

**Cost.** Without a historian, a new site in control starts 60 s later and measures no offsets, and any unconfirmed boot
takes 10 s longer and shows four `empty_epoch` gaps.
