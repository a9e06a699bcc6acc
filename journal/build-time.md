# The first build

## Problem

The first `make demo` took 27 CPU-minutes at 723307f, and the programs have since grown to 350 files. The optimised build had
also stopped compiling unnoticed, because development builds use -O2 or less and g++ 12 reports false overflows in `std::string` at -O3.

## Changes

They were made together, on a machine too loaded to time them apart, so only their sum is measured.

| change | what it removes |
| --- | --- |
| one precompiled header of the standard library and fmt, shared by 17 layers | parsing those in about 290 files |
| the commands as one translation unit, at -O1 | compiling CLI11 in each of 14 files |
| the profile applies to files, not layers | the second compilation of the JSON and CSV writers, which took 17 to 30 s each under load |
| -O1 for configuration and deployment; -O2 for readers, historian, cluster and analysis | optimisation of code with no inner loop |
| `make demo` leaves out the Python module | pybind11, and a third link-time optimisation |

On a quiet 32-core Zen 3, one run each, `make demo` took 18.9 CPU-minutes against the 27.7 of 723307f. That misses the target of 10.

Unity builds of every layer would also share template instantiations, and are the next step. They were not tried, because the files'
anonymous namespaces reuse names such as `kPeriodMs`. clang-tidy still compiles each file alone, so a missing
`#include` cannot hide behind the precompiled header. [ci-time.md](ci-time.md) covers the other builds.
