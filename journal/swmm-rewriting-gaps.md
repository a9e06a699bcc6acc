# Three wrong answers of `--plant swmm`

**Found by** the independent tests of studies and of the clients. All three tests are in `tests/comparison/test_swmm_studies.py`.

| how it showed | cause | fix |
| --- | --- | --- |
| EPA's `extran1` flooded 3,252 m3 in the summary and 0 in `node_series.csv`. Another model had a sixth of its spill hours, and 802 rows for 3 spills | Rates and durations come from the volume of each 5 s. A model without actuators keeps its longer routing step, so those 5 s held no step or a whole one | SWMM runs one step ahead there, and the outflows are interpolated. Our first fix gave only the series a rate, and left the durations wrong |
| With `RAINFALL 1.3` and `rain.csv`, SWMM had 22% less inflow than the native plant | SWMM scales a reading when it reads ahead, and the first ones before the factor is set. Our series merges equal rows, so those were up to an hour of rain | the series carries the factors, and the copy of the model loses the row |
| A model with `USE HOTSTART` and a rule on a driven link ended in SWMM's error 333 | Each such rule acts on a stand-in pump between two new nodes, and SWMM compares the file's counts with the model's | a copy of the file gets empty records for them. SWMM numbers assets in the order of the text, so they are the last |

Files of SWMM 5.0 have another layout, which we cannot produce to test, so they are left for SWMM to refuse.
