# A rain counter's blip was booked as rain

Found by a tester: CN13.

**How it showed.** A PLC that served 0 for 20 s after a power cut booked its retained 8 mm. One sample that read 32 tips high booked 6.4 mm.
Either made a later spill wet-weather.

**Cause.** Any step of up to 10 mm was booked at once, and the reading before a fall is not kept across a boot.

**Fix.** A step that falls back within 30 s is taken back unless a record has it, and a step of over 0.25 mm after 10 dry minutes delays its
record for that long. In the two minutes after a reboot, such a step from 0 is not booked, and the record is `partial`.
Delaying every record would change the radio's traffic in every storm, for an error of one tip.

**Cost.** A counter that truly is at 0 loses a large first step in those two minutes. A blip in rain that meets a due record is still booked.

**Tests.** `RainLogging.AHighBlip...` and `ARetainedCount...`.
