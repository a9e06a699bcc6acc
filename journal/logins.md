# Logins

**Problem.** A utility's review put nginx's `auth_basic` before `watch`, as the manual said. The order's `Authorization: Bearer` header displaced the login,
and with the key injected by the proxy, `operator1` could post `"author": "operator2"`. All operators shared one key, the author was free text, and
`release --by NAME` ended that name's lockout. The manual also gave each operator a copy of `DIR`, whose `historian.toml` has every site's order key.

## Where the rule is enforced

| option | why it lost or won |
| --- | --- |
| In the commands and the page | Anyone with the old program or `curl` passes it. |
| The historian checks each operator's own key | Operators would need a UDP path and a key file each. A browser cannot speak that link, so `watch` would still be trusted to name authors, and there would be two ways to log in. A password hash would stall the loop that sends lockouts. |
| Each site checks a signature of the author | Accounts would enter the control loop and the 32 KiB of a site. |
| **`watch` checks logins and holds the keys; the commands are its clients** | One place for passwords, tokens and sign-on. The order protocol stays. It is only as good as the rule that operators cannot read `DIR`. |

The historian already lets a release end only the lockouts of its `owner`, or else of its author. So the whole rule is `authorise_order`: the author is the
login, and another owner needs a supervisor. The log had both names already, as `remove` with its target.

The commands still take `DIR`, for the day that `watch` is down, and then run the same check themselves. That stops mistakes and no attacker, since `DIR` has the keys. So does the flag
`has_login`, without which a historian that knows of accounts takes only lockouts. It refuses only an order without a ticket: one with a ticket may be
stored already, and "refused" would be a wrong answer.

A deployment's `watch` has no shared key even without accounts. Keeping it on loopback would have kept the review's case, because a proxy's requests come from loopback.

## Where the accounts are

| option | why it lost or won |
| --- | --- |
| A table of the store | Every reader of the store and every backup gets the hashes, a store's failure ends all logins, and an old backup restores a removed account. |
| In `historian.toml`, by `apply` | Changing one's own password would need `root.key`. |
| A file in `DIR` alone | A standby `watch` on the second historian's machine would go on accepting a removed account. |
| A majority of historians | With two historians, one failure would stop the removal of an account. |
| **A file in `DIR`, merged through a copy at each historian** | Works with any of them up, or none. A machine that is cut off enforces old accounts until it is back. |

The merge is last-writer-wins for each field, and not for each account. Otherwise a password change on a machine that had missed a removal would bring the account back.
A digest covers the file, because one damaged digit in a revision would outrank every later change on every machine.

## Wrong passwords

| option | why it lost or won |
| --- | --- |
| Disable the account after N failures | Anyone who knows a crew's name can keep it from a lockout. |
| Refuse the address after N failures | The same, behind a proxy or NAT. |
| While refusing, still check the password of a lockout | An oracle without a limit. |
| While refusing, take a lockout unchecked | Anyone could stop every pump. |
| Reserve a slot for each attempt, and refund a success | Twenty right passwords at once, at a change of shift, would be refused. |
| **A queue for each address and name, in which only failures cost time** | The right password waits at most 10 s behind one guesser. |

Several guessers at the crew's own address can still fill the queue, and no check can tell their requests from the crew's. So sessions, tokens and a browser that has
logged in before bypass it. Names are hashed into 64 queues. A queue for each name would not limit invented names, and one for all unknown names would show which exist.

Measured once each on loopback, on a loaded machine, where a login alone took 0.09 s:

| guessers at the crew's address | right password, new browser | browser that has logged in before |
| --- | --- | --- |
| one, at the crew's name | 9.2 s | 0.2 s |
| eight, at the crew's name | status 429 after 14 s | 0.1 s |
| 64, at other names; first version | 4.8 s | 5.5 s |
| the same, with one check at a time for each address | 5.3 s | 0.15 s |

I had expected separate queues to be enough. But hashes run one at a time, for their 64 MiB, so one address with 64 queues put 64 hashes ahead of everyone.

## Smaller choices

- **Sessions are in memory.** Signed cookies would outlast a restart, but a logout could not end them. A session holds the password's hash, so a new password or a removal ends it with no message between processes.
- **Root gives the file to the directory's owner.** Otherwise `sudo stormmesh account add` leaves a file that the service cannot read.
- **The proxy has a key.** Trusting loopback would let any local user name themselves.
- **A release by name over HTTP** must not end a lockout that was given while the request was delayed. Listing the lockouts first and naming each has the same race, in the listing. The client reads the clock of `watch` instead, as `OrderExchange` does with the historian's.
- **The client waits in one request.** Polling `/api/state` would have been a second definition of when a release by name is complete.
- **OpenSSL is linked as a shared library**, unlike the others, so that Debian's updates reach the one part that faces a network of browsers. Beast's client was taken over libcurl, which would load its other protocols' libraries into every `stormmesh` command.
