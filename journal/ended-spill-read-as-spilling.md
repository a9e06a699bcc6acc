# A spill that ended in a PLC's outage read as spilling after it

**Found by** a tester, once: two minutes after the PLC's return, SCADA had `Spilling` true and good at a level of 0.1 m.

**How it showed.** With a scripted meter, the site reported an observed spill for 60 s after an outage of the link, and for 10 s after a stop of the PLC. The status that clears it follows up to 80 s later.

**Cause.** The count's step across the outage was taken for a rise at that moment. The level excused it only after a stop, and not in the two samples in which the level is still unknown.

**Fix.** The step of an outage that began in a spill shows no present spill unless the level is at the crest. The alarm stays "as last reported", and `Spilling` null, until the level or the next count decides.
A spill that lay wholly in an outage of the link still raises the alarm for a minute, which pages it at once. Suppressing that too would delay the page until the log arrives.

**Cost.** One bit of padding for each meter. A spill that goes on has `Spilling` null for two samples, or without a usable level until the next count.

**Tests.** `SpillWitness.ASpillThatEndedInAnOutageOfThePlcIsNotObservedAfterIt`, seen to fail without the fix, and two that a continuing spill keeps its alarm. The bridge itself was not run.

**Open (BR4).** A tester saw the spill within an outage of the link on the real bridge: `Spilling` true and good for 80 s. The expected failure is `KnownBugASpillWithinAnOutageOfTheLinkIsObservedAfterIt`.
