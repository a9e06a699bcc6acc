# A rejected level reading was stored as a depth

**Found by** the independent test of records. A transmitter gave NaN for 10 s after a power cut, and `levels` kept 0.0 m for a true depth of 2 m.

**Cause.** A status marked its depth as unknown only by the alarm `suspect_sensor`, which needs three implausible samples. Spikes and readings out of range passed in the same way.

**Fix.** A status has a flag for a reading that the site rejected. An earlier historian ignores the flag, and stored statuses read as before.

**Test.** `FieldDevices.NoStatusPassesARejectedLevelOffAsADepth`.

**Cost.** A true surge of over 0.5 m in one sample gives a status without a depth.
