# A release at its password prompt ended a later lockout

**Found by** a tester (TL11). One member of a crew waited at the prompt while another locked the gate again. The release then freed the gate.

**Cause.** The command restarted the order's age after the prompt, although a release ends what its name held when the command started.

**Fix.** A release keeps its age, and is refused as documented. Other orders end nothing by name, and still start after the prompt.

**Test.** `test_a_release_at_its_password_prompt_ends_no_later_lockout`.
