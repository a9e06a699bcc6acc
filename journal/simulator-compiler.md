# The simulator is built from a profile

**Status.** [storm-main-loop](storm-main-loop.md) changed the training cities, and vectorises loops of a fixed length.

## Problem

After the state had been packed (`simulator-memory.md`), a city of 240 sites, which fits the level 2 cache, cost as much for
each site as one of 2,400. So the rest was instructions and branches, spread over a hundred small functions in five layers.

## Options

Timed by running the variants at once on one core and comparing their processor time. On a shared machine that repeats to
about 1%, where runs one after another differ by 30%.

| variant | gain | verdict |
| --- | --- | --- |
| link-time optimisation alone | none that could be measured, on the code before the packing | |
| that, and a profile from a generated city of 400 sites | 5.5% on Zen 5 (3.29 s against 3.48 s) | chosen |
| the same without `-fprofile-partial-training` | -2.8%, +0.2%, +0.8% on Zen 3 | rejected: fault paths would be optimised for size |
| the same at `-O2`, not position independent | -6.2%, -2.8%, -4.3% | rejected |
| the same without vectorising, unrolling, peeling and tail duplication | +1.9%, +3.6%, +3.3% | chosen |
| huge pages for the whole heap | none once the sites were packed; 10% before | rejected |

We expected 20-30% from the profile, as is usual for branchy code. The branches that cost here are random by design (a lost
frame, which event is next, a noisy reading), and no layout of the code predicts those.

## Cost

`make build` compiles five layers twice and runs a storm of a few seconds between. The profile is recorded at each build and
never committed, so it cannot go stale. The plant is left out: its kernels are chosen at run time, and a profile would cover only
those of the machine that built it. A plain CMake build has no profile and gives the same results.
