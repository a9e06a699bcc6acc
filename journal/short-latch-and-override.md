# An override acted after a site's latch was cleared

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

Independent tests set a latch at a site for 40 s, or during a cut-off, and the historian then sent the override that it had ended.
A pending override outlived any latch that fell between two statuses. In the other direction, a status that a backhaul outage had
delayed cancelled an override that was given after the latch had been cleared.

## Cause

The historian decided, from statuses that are dated by the site's clock and may be late or missing. Zeroed registers after a latch
also looked like a replaced PLC.

## Fix

The site decides, since it alone sees the latch end. It stores that time on the PLC's counter in a spare word, with a new version.
An override now travels with its whole duration and its age, in the fields that it had, and the site refuses one that is older than
the latch's end. The record of the refusal cancels it. No wall clock takes part.

A latch that ends before any report is reported afterwards. `OrderSearch`, seed 1460, showed the need: a latch of 5 s, and then a
new PLC and a boot.

## Options that lost

- Counting a late status from its arrival fixed a slow site clock, and caused the wrong cancellation.
- Cancelling every override that the historian took before it knew of the latch's end is as safe. It supersedes good overrides for
  as long as the site is out of contact.
- A new version alone stops only what is in transit: the historian sends the override again for that version.

## Tests

`LatchEnd.*`, `UnseenLatch.*`, and a new rule in `OrderSearch`. The earlier expected failure for the delayed status cleared the
latch while the controller was down. That cannot be told from an override given under the latch, so it is now superseded, and the
test lets the controller see the end. The first scenario is `KnownOrderIssues.ALatchThatWasClearedUnseenEndsNoLaterOverride`.

## Cost and limits

An override that is given in the 5 s before the sample that shows the latch cleared is superseded. A controller of an earlier release
refuses nothing. A latch that comes and goes while the controller is down leaves no trace unless the PLC zeroes an order:
`KnownOrderIssues.ALatchThatNoControllerSeesEndsAPendingOverride`.
