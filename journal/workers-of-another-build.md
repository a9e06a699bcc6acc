# A study took segments from a worker of another build

**Found by** a tester who read the code (leads 1, 4 and 7 of the studies). A Dask worker compared only the scenario's files. The version is 0.1.0 in every release.

**Fix.** The build computes a checksum of the C++ source, and a worker refuses a study whose checksum is not its own. It travels among the inputs, so a worker of an earlier release refuses too.
A checksum of the binary, which a resumed study uses, cannot serve: the program and the Python module are different files, and two machines' builds of one source differ by their profiles.

**Test.** `test_a_worker_of_other_source_runs_no_segment`. It needs the new function, so it was not run on the old code.

## Two more of those leads

- Siting checked its inputs once in each worker, and loaded them again for each set of gates. It now checks at each load. This has no test of its own.
- An inflow series that covers one day of a long run is 0 afterwards: 7,880 m3 of spill for 30,772. That is SWMM's rule, and the plants must agree, so the answer stays.
  `check`, `run`, `compare` and `study` now say so, unless the series ends at 0. The test is `test_an_inflow_that_is_cut_off_before_the_run_ends_gets_a_warning`.
