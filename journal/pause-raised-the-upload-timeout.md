# One pause raised a site's upload timeout to 500 s (LM1)

**Found by** a tester. An hour after a pause of 6 minutes the site's next hop died, and a lockout stayed `pending` for 95 minutes instead of 6.

**Cause.** The timeout followed the time that the next hop's last frame had waited. That includes its time in the paused site's own socket. It rose at once, and fell by 5 s with each frame, of which a quiet next hop sends few.

| option | verdict |
| --- | --- |
| ignore waits above 60 s, as for statuses | a pause of 59 s still gives 130 s, and a detour after 26 minutes |
| let it fall with time | a slow link would lose its estimate between batches |
| take the lower of two samples | two pauses with no frame between them pass |
| let it rise by at most 10 s in one cycle (chosen) | all frames of a pause arrive in one cycle, and those of a slow link keep coming |

**Test.** `Upload.FramesThatWaitedThroughAPauseDoNotDelayADetour` fails without the fix.

**Cost.** A link with hops of 30 s needs five frames to reach its timeout, and repeats some items meanwhile. Hops of up to 6 s are not affected.

**Left open.** A next hop that answers after an outage still triples the attempt limit, up to 90 attempts or 30 minutes.
