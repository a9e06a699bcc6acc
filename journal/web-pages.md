# Building and drawing the pages

## Problem

The report must be one offline file under 15 MB that opens in 2 s and scrubs smoothly, with 721 frames of 3,195 nodes
and 100,000 commands at Lindmere's size. Users must not need Node.js, and the build must work on a fresh Debian 12.
All timings here are from a shared machine with a load of 45 to 165 on 32 cores, in headless Chromium with no GPU.

## Where the libraries come from

| option | for | against |
| --- | --- | --- |
| npm at build time (uPlot, Leaflet, Vite) | newest versions; uPlot is small and fast | every build needs Node.js and a registry; Debian's Node.js is 18 |
| a committed bundle | no build step | third-party code and a generated file in the repository |
| **Debian's `esbuild`, `libjs-leaflet`, `libjs-chart.js`** | three packages with no dependencies; esbuild is a native program | Leaflet 1.7 and Chart.js 3.9 are old; Debian has no uPlot |

Only the first and third were weighed seriously, and only the third was built. Script and style come to 0.39 MB. The type
checker and the linter still come from npm, because Debian's ESLint 6 has no TypeScript parser, but only `make lint` runs
them. A lint rule bans `innerHTML`, so that names stay text by construction.

## Encoding the replay

Sizes in the page of the 2.3 million depths of `faults.toml`, each step added to the one before:

| encoding | MB |
| --- | ---: |
| JSON numbers | 7.5 |
| 16-bit binary in base64 | 6.1 |
| with zlib, in the file's order (frame by frame) | 2.6 |
| node by node | 1.8 |
| **32-bit differences** | **1.5** |

We expected to need quantising to 8 bits or fewer frames, and needed neither: even plain JSON would have met the limit
here. The encoding is for cities ten times as large, and one encoding serves depths, settings, flags and events. Browsers
inflate natively (`DecompressionStream`), so it costs 12 lines of script. The whole page is 2.9 MB.

## Scrubbing

Charts are drawn once, and their time cursor is an element that moves over them. The map is one canvas with paths batched
by colour; Leaflet only pans and zooms. Main-thread CPU time for a frame, over 100 frames:

| variant | ms | of that, script |
| --- | ---: | ---: |
| first version: lines 1.3 px wide, round joins | 34, 40, 40 | 9-11 |
| bevel joins alone | 36 | 10 |
| bevel joins, widths rounded down to 1 px, no reallocation of the canvas | 25, 23 | 10-11 |

The first guess was that script dominated. It was a quarter: the rest was the software rasteriser, which is much faster on
lines of one pixel. The joins made no difference beyond noise. The last two changes were not timed apart.

## What screenshots showed

- Two of Lindmere's outfalls stand at the same points as two others, and their labels hid each other. Labels now try the
  other side, which also keeps those at the right edge inside the map.
- Red dots for outfalls read as alarms. Red is now for spills and lockouts only.
- "1 of 4 held" for a `passive` run read as three broken promises. It says "none broken", and how many were not checked.
- The dashboard's alarms were below the fold, beside an empty panel. They moved into that panel.
- An overridden gate showed 67% for an order of 40%. Its status had been sampled in mid-stroke, and the next was due in
  30 minutes. An overridden site now reports every 2 minutes.

## A changed scenario

The report loads the city again for its map and baselines. An edited model would give a plausible and wrong comparison, so
`run.json` holds a checksum of the input files. Copying the inputs into each run was rejected: a model may name further
files, and `compare` would copy 2 MB for each of hundreds of runs. `run.json` also holds the start date, so `spills.csv`
never needs the scenario.
