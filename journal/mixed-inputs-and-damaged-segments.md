# Results of other inputs, or damaged ones, were used

**Found by** a tester of studies.

| id | how it showed | cause | fix | test in `tests/study` |
| --- | --- | --- | --- | --- |
| ST5 | `compare` judged runs with 133,770 and 169,770 m3 of inflow against each other | each job loaded the files again | a job whose checksums differ from the start's stops the comparison | `test_a_comparison_stops_if_its_rain_changes` |
| ST7 | a flipped bit made a resumed study report 76,880 m3 for 80,880 | any file that parsed was accepted | results, their final state and the hydrology files have a CRC-32C, and a resume computes a damaged one again | `test_a_flipped_bit_in_a_stored_file_changes_no_result` |
| ST9 | siting reused its runs after an inflow's file changed | its identity had the rain, and no other series | the checksum that the search and its workers compare covers every series | `test_siting_does_not_resume_after_the_file_of_a_series_has_changed` |

Keeping each storm's city in the parent of a comparison would let it finish on the first inputs. It was rejected because all cities would be in memory together, and each `run.json` would
still have the edited files' checksum.

**Cost.** A siting directory of the last release needs `--force`, and runs again.

**Not fixed.** A Dask worker of another build is not refused. A bit that flips in a state file while the study runs is not detected.
