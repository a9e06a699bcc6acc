# Feedback noise counted as starts after a PLC restart

**Status.** Replaced. Under [control-block-version-2](control-block-version-2.md) the PLC retains its starts, and the controller's copy of them is gone.

The second independent test of orders let a stopped pump's feedback vary from 0.7% to 1.3%, and restarted the PLC. The pump was then
held off above `max_depth_m`, and had a false `stuck_actuator`.

`PumpHistory`, from [the fix for power cuts](starts-after-power-cut.md), took any position above 0 for running.

It now shares `is_pump_running` with the guard, and a stall of a pump or of a noisy gate needs the same 5%.
`PlcIoTest.FeedbackNoiseIsNeitherAStartNorAStall` shows it.
