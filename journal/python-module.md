# The Python module

A user's rule could replace `ControlLaw` inside each controller, and so get the log and the audit of P1. But a rule in Python is central, and
would then pay for a radio, a historian and the trial run of commissioning that it does not use. `ExternalRule` instead passes its settings
through the controller's own `SensorMonitor` and `Guard`, as `equal-filling` does.

One episode of the same proportional rule, with loading and the summary (`benchmarks/python_episode.py`, the pip build, median of 9, on a
heavily loaded machine):

| model | interval | stormmesh, ms | `swmm.toolkit`, ms | ratio |
| --- | ---: | ---: | ---: | ---: |
| theta | 10 s | 162 | 378 | 0.43 |
| zeta | 10 s | 276 | 1,015 | 0.27 |
| theta | 30 s | 138 | 116 | 1.19 |
| zeta | 30 s | 227 | 414 | 0.55 |

The aim of 0.5 is met at the controllers' own interval and missed at 30 s. There SWMM takes one step where the plant takes six periods of 5 s, and on
theta's five links the vector kernels are nearly empty. The profile is flat: conduits 14%, orifices 8%, the interpreter 4%, nothing else above 4%. Only
longer periods while nothing moves would close the gap, and the summary would then differ from that of `run`.

Debian's static libraries are not meant for shared objects, so the module links the shared ones. All layers are position-independent with hidden
symbols, which spares a second build of them.
