add_executable(fault_search fault_search_main.cpp fault_scenario.cpp recovery.cpp)
set_target_properties(fault_search PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests/bin)
target_link_libraries(fault_search PRIVATE stormmesh_test_support stormmesh_simulator CLI11::CLI11)

foreach(first_seed RANGE 1 200 20)
  add_test(NAME FaultSearch.BroadFrom${first_seed} COMMAND fault_search --first-seed ${first_seed} --count 20)
  add_test(NAME FaultSearch.RacesFrom${first_seed}
           COMMAND fault_search --first-seed ${first_seed} --count 20 --races)
endforeach()

# Seeds that once failed. journal/fault-search.md has the causes.
foreach(seed 243 253 393 610 1267 1294 3557 8742 9674)
  add_test(NAME FaultSearch.BroadRegression${seed} COMMAND fault_search --first-seed ${seed})
endforeach()
add_test(NAME FaultSearch.RacesRegression20363 COMMAND fault_search --first-seed 20363 --races)

# With each planted bug, the checker of its promise must fail on one of the seeds that pass above.
function(add_planted_bug_tests promise)
  foreach(bug ${ARGN})
    add_test(NAME PlantedBug.P${promise}.${bug}
             COMMAND fault_search --count 200 --races --expect-broken ${promise})
    set_tests_properties(PlantedBug.P${promise}.${bug} PROPERTIES ENVIRONMENT STORMMESH_PLANTED_BUG=${bug})
  endforeach()
endfunction()

if(STORMMESH_PLANTED_BUGS)
  add_planted_bug_tests(1 apply_expired_command ignore_flood_level ignore_min_run reset_age_at_relay)
  add_planted_bug_tests(2 act_before_sync skip_sync overwrite_unacknowledged)
  add_planted_bug_tests(3 drop_millilitre round_transfer_twice totaliser_skips_volume log_spill_increments)
  add_planted_bug_tests(4 raise_before_cut_acknowledged free_flow_at_lease_end reboot_into_share
                        release_ignores_holding)
endif()
