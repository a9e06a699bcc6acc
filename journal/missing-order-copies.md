# Answers ignored the copies on missing gateways

## How it showed

The independent test of the core under load erased the historian's disk while the gateways with a pending order's copy were down.
A released override returned with them, and a lockout with a pending release showed as in force. In `fault_search --orders`, seeds
22005241 and 22005606, a site counted as complete while one of its acknowledged orders was missing.

## Cause

A site's own log does not have an order that has not reached it, or that never needed to.

## Fix

A release by name also ends that name's orders that the same boot restores. After any start of the historian, an
earlier lockout is `unknown` until every gateway's log is back. Once the store is known to have lost commits, a site with orders is
not complete while a gateway is awaited.
A release that only the store holds no longer counts as replicated.

At first a lockout waited only if there was evidence of an old disk. The missing gateway may hold all of that evidence, if the others
were cut off. Refusing a release that returns late would have lost a confirmed order, so every start now counts as suspect.

Seed 52000945 later showed a released override that returned after a second disk loss: a wrong clock had made it seem expired, so
the release had no target. An override is now never sent after such a release by its author.

## Tests

`MissingCopy.*`, `LiveOrdersTest.P1ALockoutWhoseReleaseMayBeMissingIsUnknown`, and the three seeds.

## Cost

After a restart of the historian, a dead gateway keeps earlier lockouts `unknown` until it returns or is revoked, or the crew locks out again.
The table `orders` has one more column.
