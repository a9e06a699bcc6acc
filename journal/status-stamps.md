# A slow clock made a site's data seem older

**Problem.** A site that booted with its clock 15 minutes behind showed levels that were "15 min ago" for as long as it ran, and its rows in `levels` were misdated.
One status cannot tell a slow clock from a delay, so the historian corrected only what the previous status or its own boot proved.

**Options.** Only the last was built.

| option | verdict |
| --- | --- |
| An age in every status | 3 bytes on about 16, for the most common entry. A clock's offset changes only at a boot, so the statuses that name the epoch are enough. |
| An age from the site to the historian | Nothing measures the delay of the backhaul. After a boot of the site or of the historian, a report that was held for 10 minutes would read as fresh, which is the dangerous direction. |
| Take the gateway's apparent lag for that delay | It leaves a gateway's own slow clock uncorrected, and a small city has many gateways. |
| A time for each queued report, and an age in the report's header | It needs RAM for 33 times at each site, and a new header, which an upgrade in stages cannot mix with the old. |
| A stamp that is an age on the radio, a local time in a queue, and a time on the historian's clock on the backhaul | Chosen. |

**Why it is small.** `now - x` turns an age into a time and back, so a queue needs no timestamps, and a repeated report carries its true age. The gateway learns the historian's time from a poll, which can only be late,
so the stamp is a lower bound. The historian already had a function for such bounds. A site needs 4 more bytes of RAM, and a status with progress 3 to 6 more bytes.

**Mixed releases.** An earlier relay forwards the stamp unchanged, so its wait is missing, and the date is then capped by the epoch's fastest arrival. An earlier gateway takes the time for a poll of another site.

**Result.** In a chain of 6 sites with 25% loss, after 10 minutes without power and a boot 15 minutes behind, the date is within 15 s, at the last site and at the gateway.

**Left open.** The offset is not stored for each epoch, so records keep their sites' dates.

**Tests.** `StatusStampTest`.
