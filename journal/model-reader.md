# Reading SWMM models

**Problem.** A utility's model must load as it is, and mean to us what it means to SWMM. Of the 30 public models that
we test on, 23 are in US units, and they include size codes for ellipses, tabs, quoted names and SWMM 4 keywords.

## Decisions

**Convert to SI once, in the reader.** No later layer sees feet. A curve's units depend on what refers to it, and one
series may serve as both a flow and a stage, so a table is parsed on first use, once for each unit. That also skips
the rain series that a model carries and does not use. The first design multiplied each inflow's scale factor into a
copy of its series; a model that shares one series among thousands of nodes would then hold thousands of copies, so
the factor stays on the inflow.

**List unsupported features instead of throwing.** The same `Model` serves both plants, and only the native one refuses
them.

**Follow SWMM 5.2.4's source for what a row means.** Reading it gave these, none of which a plain reading of the
fields suggests:

- A transect's meander factor is the eighth field of `X1`. It shortens the conduit and raises the channel's roughness.
- An ellipse's area comes from its minor axis alone, whatever its width.
- A width of 0 on an ellipse or arch makes the height a size code.
- A regulator's crest is raised to the downstream invert, and then the manhole to the regulator's crown.
- A tide curve starts at the run's start, not at midnight.
- Weir coefficients give cubic feet a second in GPM and MGD models too; outlet coefficients give the model's flow unit.

**One integrator for all shapes.** Each shape is a width profile, and area and perimeter are its integrals, so that
width is always the derivative of area, which a conserving solver needs. Standard shapes are then scaled to their published full area and hydraulic radius.

## Agreement with SWMM's input summary

All 30 models, with conduit lengthening off. The figure is the worst difference beyond the report's rounding.

| shapes | conduits | depth | area | hydraulic radius | full flow |
| --- | ---: | ---: | ---: | ---: | ---: |
| circular, egg, rectangular, trapezoidal, triangular, parabolic | 3,535 | 0 | 0 | 0 | 0 |
| custom and irregular | 132 | 0 | 0 | 2.7% | 1.8% |
| ellipse and arch by size code | 16 | 0 | 1.8% | 0.7% | 2.4% |

The depths of all 3,755 nodes agree. Size codes use the shape's general ratios, not the catalogue's areas. The first
comparison showed full flow up to 35% off in steep circular pipes: we had taken slope as drop over length, and SWMM
takes drop over the horizontal run.

## Speed

Lindmere (676 kB) loads in 7 ms and a city of 24,000 sites in 125 ms, against more than a second for the cheapest run
of Lindmere. These are minima of 12 or 20 repeats, three times alternately, on a loaded machine.

| change | measured | kept |
| --- | --- | --- |
| open addressing in place of `std::unordered_map` for names | loading 24,000 sites: 125, 137, 126 ms before; 118, 122, 189 ms after. Lindmere: no gain | no |
| one shared table for all circular pipes | commissioning 24,000 sites: 195, 198, 198 ms before; 189, 177, 175 ms after | yes |

Name look-ups were the largest item of the reader's profile, and the guess that chained buckets were the cause was
wrong: the look-up was as large afterwards.

## Files as people save them

Of 147 systematic variations of a sites file, rain file, scenario and model (encodings, separators, title rows, stray
text), none was misread silently, and one ordinary form was refused: an extra column of remarks. Ignoring every unknown
column would turn a misspelt `max_depth_m` into a default limit, a misspelt `mode` into live control, and a misspelt
gauge into lost rain. So an extra column is accepted only where it cannot be one of those.

## Default depth limits

The first version ended a site's reach at any owner upstream, overflows included. On Bellinge that gave pump station
G70F11P a limit of 4.25 m, although an overflow just upstream spills at 3.65 m in its terms. An overflow does not stop
backwater, so the search now ends only at pumps and driven links.

## Fuzzing

The scenario fuzzer found undefined behaviour in toml++ 3.3 within a minute and a half: its whitespace test is marked
unreachable for most accented letters, so `[limits.Pümpe]` was enough. The first fix refused non-ASCII bytes outside
quotes before parsing. The fuzzer beat it with a quote in the middle of a number, where the two scanners disagreed on
what a string is. The fix that held makes that one function return false, in `toml_reader.h`.
