# Statistics that are right at any length

Over a year of Astlingen, 236 of 381 spills were flagged as dry-weather spills. The flag summed the rain of the frames in
`time_series.bin`, and a year has one frame in 12 hours, holding the intensity of that instant.

| option | verdict |
| --- | --- |
| More frames | the report's memory grows with the run |
| The mean rain since the last frame | right for the chart, and adopted there; but a 24 h look-back is still blurred by 12 h, and by 15 days in a 30-year run |
| The gauges' own record | chosen. The run writes it to `rain_record.csv`, so the table does not need the scenario |

The record follows the wettest gauge. The mean by area would call a shower over a twentieth of the city dry, and is always 0 where
only RDII uses the gauges. A model without gauges, or with dry gauges and inflow series, has no record: its spills are neither
dry nor wet, where they were all called dry-weather overflow.

`annual.csv` comes from the plant and not from the historian, because `passive` has no controllers. The two share the 12/24 counter
and nothing else, and a test holds them to the same volume, hours and count over four months.

The plant kept a snapshot of every minute for the drain-down time and the idle treatment: 25 MB a year, copied into each
checkpoint. Idle treatment is capacity times duration less the treated volume, so two sums replace the list. The drain-down time
needs the last time at which storage exceeded a level that is known only at the end. A stack of the running maxima from the end
answers that, but grows through a long smooth recession, so levels closer than 1/10,000 of the range are merged.

An event was first to be "an outfall in a storm", with storms cut from the rain. That has no meaning without gauges, so an event
ends when its own outfall has been dry for 12 hours.
