# A well took the whole offer for water that it never pumps

**Found by** the independent test of studies. With no rain, a tank beside a large pump station held 0 L/s and filled with sewage, while the plant was mostly idle.
In `large-pump-adds-spill`, the well itself overflowed.

| cause | fix | test |
| --- | --- | --- |
| The well demanded 300 L/s for the 900 m3 under its start depth, so it always counted as the fuller branch. | An idle well demands only its inflow until 10 minutes before a start. | `AWellDemandsNoFlow` |
| Under pressure, a pump started only for a goal of one usual run within the horizon. In a wide well that exceeded the plant's capacity, so it held a grant and never used it. | A run of 5 minutes is enough. | `AWideWellUsesAnAllocation` |

The first city added 785 m3 of final storage, and now has no harm. Its gates still make about 70 moves in 30 dry hours, in place of 120.
The second added 72 m3 of spill with 12 of 12 radio seeds, and now passes with all.

**Failed attempts.** Protecting the other branches' shares against a pump's least demand, and dropping the well's demand only above pressure 0.
