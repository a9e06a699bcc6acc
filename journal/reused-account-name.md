# A new account could release the lockouts of a removed one with its name (KL6)

**Found by** a review, and shown by a tester.

**How it showed.** Alice locked a gate out, and her account was removed. A new account `alice` released that lockout with an operator's role.

**Cause.** A lockout belongs to a name, and `account add` took any name that no present account had.

| option | verdict |
| --- | --- |
| Compare a lockout's date with the account's | The first accounts own the lockouts from before them on purpose. A new lockout also replaces its author's last, in the historian, which knows no accounts. |
| Never reuse a name | Names such as `crew 7` are reused in ordinary work. |
| Refuse the name while it has a lockout (chosen) | It needs a store, but only for a name that has been removed. |

**Fix.** For a removed name, `account add` reads the best store. It refuses if that name has a lockout in force or pending, or if no store opens.

**Test.** `test_a_name_is_reused_only_once_its_lockouts_have_ended` fails without the fix.

**Cost.** With SQLite, a removed name can be added again only on a historian's machine, and only once that historian has created its store.

**Left open.** A store that is still refilling may lack the lockout. A cluster's directory is not checked.
