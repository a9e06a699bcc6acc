# An account that was removed while the historian was down kept its access (R2)

**Found by** a tester.

**How it showed.** `account remove DIR` printed a warning and exited 0. The historian returned, and the installed `watch` accepted the account until someone ran another command on `DIR`.

**Cause.** Only a running process carried a change from `DIR` to a historian, and an installed `watch` runs from a copy.

| option | verdict |
| --- | --- |
| Exit 1 | The account keeps its access, and a change during an outage is supported on purpose. |
| Wait until a historian answers | It can hang for hours, and an interruption loses the delivery. |
| Leave the removal with the gateways, as `revoke` does | A new protocol and state on every controller, for a matter of the control room. |
| Add the change to the historian's own copy, if that is on this machine (chosen) | The manual installs the historian and `watch` from a `DIR` on their machine. |

**Fix.** Each change that a historian confirms also keeps the path of that historian's file in `historian.location`, as `watch` does. A change that none confirms is merged into the copy beside that file.
The historian reads its copy again whenever the file has changed, so a paused one gets the change too.

**Tests.** `test_a_removal_while_the_historian_is_down_reaches_an_installed_watch` and `AccountReplicaTest.WhatACommandAddsToTheFileDuringAPauseIsMerged` fail without the fix.

**Cost.** One more round trip for each change, which takes a second if no answering historian is on this machine and another is silent.

**Left open.** On another machine, or for a user who may not write the historian's directory, the change still waits for the next command on `DIR`.
