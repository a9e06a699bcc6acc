# Rain that only SWMM reads was taken for no rain

**Status.** Fixed. [later-storm-in-runoff-and-rdii-files](later-storm-in-runoff-and-rdii-files.md) fixed the open case, and [ambiguous-rain](ambiguous-rain.md) added a reader for these formats.

**Found by** the independent test of the clients. With a NOAA gauge file, a spill in 25 mm of rain had `dry_weather=true`. After the file changed, `report` and `harm` still accepted it. Rain three days after the run counted as 4,841 m3 of final storage.

**Cause.** The reader left the gauge's intensities empty, and the rain record, the checksum and `extend_without_rain` saw only those.

**Fix.** The model lists such files, and saved rainfall, runoff and RDII files. An unread gauge makes the weather unknown. The checksum covers the files' bytes; a run of an earlier release still matches by its own checksum. The longer runs set every gauge to 0 through SWMM's API when the shorter run ends.

**Cost.** Such a model has no check of dry-weather overflow.

**Open.** The API does not reach RDII, which SWMM computes before the run, or a saved runoff file.

**Test.** The three tests named `weather_service_format`. `test_a_later_storm_in_an_rdii_file_is_no_stored_water` is an expected failure.
