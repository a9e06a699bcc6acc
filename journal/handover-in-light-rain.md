# A handover in light rain flooded the street below a tank (CL1)

**Found by** a tester. In 7 mm/h a tank filled above the rim of the manhole below its gate. A short burst, a dead gauge or a crash then opened the gate, and the manhole flooded 131 to 305 m3.

**Cause.** A full depth allowed only for backwater upstream, and no trial released the storage outside a design storm. A site that passed that storm was never released in it at all.

**Fix.** The trial of [safe depths](safe-depths.md) also lets every site fail at once, in 10 mm/h and in dry weather, and lowers each site that adds any flooding. It runs with or without rain gauges.
Tanks start it full, since 21 mm of rain do not fill a large tank with a small catchment.

The cloudburst alone hid the tester's case, because it leaves that tank under 0.8 m. With a catchment of 1.5 to 4 ha the tank passes the cloudburst, and a crash still flooded 54 to 65 m3.

**Cost.** Nothing on the twelve towns. A well whose pumps flood their discharge manhole when they all start loses half of its volume or more, as in `standard/30/8309`.

**Test.** `test_a_full_tank_hands_over_without_flooding_the_manhole_below` requires that the tank still stores. Five of its eight cases fail without the fix.

## Dry-weather overflow after a handover (CT4, CT23; open)

Stored water is by definition more than treatment can take at once, so a trial that allowed no overflow would allow no storage. Safe depths only reduce it:
a power loss of an hour still overflows 1,200 to 2,000 m3 in `mixed/60/91022/heavy`, depending on the depths, for 2,036. `interceptor-gates/60/5322/heavy` does no harm behind a dead inlet in 24 radio seeds, but only because it keeps 84 of its 6,038 m3.
With unrestricted storage it overflows up to 129 m3 in 12 of 16 seeds, so its expected failure now runs those, and is strict.
