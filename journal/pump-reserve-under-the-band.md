# A well's reserve overrode the governor

**Found by** the fault search: seed 60022616, the only failure in 8,000 from 60020000. A pump lifted 153 L/s against a holding of 38 L/s, 0.68 m under the full depth.

## Cause

A well keeps free volume for its inflow and for the largest pump upstream. Once that reserve is touched, `is_limit_imminent` runs the pumps whatever `choose_stop` has decided.
In a narrow well the reserve begins far under P4's full band, so no exemption backed the run, and the governor's stop was overruled.

## Fix

Outside the full band the reserve starts a pump only while the governor has no excess. The flood level still starts it at any time.

## Test

`FaultSearch.P4Regression60022616`, which fails without the fix.
