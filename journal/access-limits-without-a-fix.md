# The remaining limits of logins and keys (KL2 to KL10, R2, R6)

Each was read again in the code. "No fix" means that the information that a fix needs does not exist where it would be needed.

| id | state | why |
| --- | --- | --- |
| KL9 | not reproducible | 96 rotations of the pilot at speed 50, at a load average of 40 to 70, took at most 1.6 s. Six of 90 had taken 16 to 21 s. We guess that the [upload timeout](pause-raised-the-upload-timeout.md) was the cause, and did not confirm it. |
| KL3 | needs a new feature | New keys reach a site over its link, under its old key. Whoever has `root.key` reads that delivery, so a new root secret would protect nothing. It needs a key agreement with an identity that was never in `DIR`, or a visit, which is a new `commission`. |
| KL4, the restore | no fix | After the loss of every copy but an older backup, nothing records the removal. `test_a_restore_revives_no_removed_account` is an expected failure. |
| KL4, the tokens | not a bug | The released manual promises that a new password keeps the tokens, and scripts rely on it. `token remove` ends one. |
| R2 | no fix for the rest | The removal exists only on a machine that runs no program; see [its entry](removal-during-an-outage.md). `test_a_removal_on_another_machine_during_an_outage...` is an expected failure. |
| KL5 | no fix | A guess and the crew's attempt have the same address and name, and differ only by the password, whose check is what the throttle limits. Tokens and known browsers bypass it. |
| R6 | manual corrected | The limit is for each name and address. One limit for an address would let a guesser at any name block every crew behind it, which is KL5 made easier. |
| KL2 | open, with a fix to try | The historian could mark its store once it has accounts, and `watch` could refuse to show such a store without a login. |
| KL7, KL8, KL10 | open | They need an attacker on the PLC's or the cluster's network, which is outside the fault model. Modbus has no authentication to turn on. |
