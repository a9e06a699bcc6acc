# An incomplete move of a meter gave wrong figures

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by** the independent test of the connectors. The old site missed the `apply`, so both sites read the meter.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a reset, 1,000 m3 were booked for 512. | The new site's first reading continued from the old site's last, which followed the reset. | A rise across a move is unknown if the old site has a recent or later fall. | `AResetThatBothSitesSee*` |
| By reading: a spill was booked twice if a reset restored the new site's first count. | Equal first and last readings passed for a meter at rest. | A fall is a move too. | `ASharedSpillIsBookedOnceIf*` |
| The counter in `/metrics` fell from 123.5 to 63.5 m3 in one series. | Deriving the volumes again lowered the total, but not through `retracted_ml`. | Any such fall counts as retracted. | `ATotalThatAMoveLowers*` |
| A spill of 600 s had ten rows, of 50 s together. | Each unbooked reading of the old site closed the spill. | The report keeps only the marks of those readings. | `ASpillThatTwoSitesLog*` |

**Cost.** A true rise across a move within a day of a wrap is unknown. The old site's step across the new site's boot, up to a minute of water, is still unknown.
