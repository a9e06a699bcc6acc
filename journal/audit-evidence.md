# What the audit reads

## Problem

Every run must report P1 to P4, `stormmesh audit` must repeat that from files, and a checker must not trust the code that
it checks. The historian alone cannot serve: it holds only what controllers say of themselves.

## Options

| option | verdict |
| --- | --- |
| Check inside the simulator, from its memory | Cheapest, but real processes would need a second implementation, and nothing could be audited later. |
| Audit the `--trace` CSV files | Every run would have to format and parse millions of rows, and those files lack the sample time, the expiry and the pump timers. |
| Fixed-size binary rows from the plant and the hosts, always written | Chosen. Both hosts share the audit, the CSV files are an export, and a torn last row is simply dropped. |

## True age without trusting the controller

A relay that resets an age reports a fresh age, so the claimed age cannot be checked against itself. Each figure
therefore carries a 16-bit tag of the sample behind it. Controllers copy the tag and never compute with it. The plant
subtracts it from the true time. With `reset_age_at_relay` planted, the first seed shows a command on news 75 s old.

## Durable before the action

Asking whether the disk has unsynced writes when a command leaves passes a controller that sends first and writes later.
The host instead decodes the keys in each write and tracks which of them a sync has covered.

## Releases against holdings

A strict minute-by-minute comparison is impossible for an on/off pump whose holding is smaller than its flow. The options
were to treat pumps as variable-speed (not what the models describe), to give each station a share of at least one pump
(which overbooks the bottleneck), or to meter with a leaky bucket. The bucket's size follows from the start limit alone:
at n starts an hour and half duty, a pump runs ahead of its mean by a quarter of a 3600 s / n cycle. The tolerances were
fixed before the first closed-loop run. `release_ignores_holding` is caught on the first seed (514 L/s against 340).
