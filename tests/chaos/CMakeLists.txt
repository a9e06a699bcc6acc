function(add_chaos_test name)
  add_test(NAME chaos.${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_chaos.py ${ARGN})
  set_tests_properties(chaos.${name} PROPERTIES LABELS chaos TIMEOUT 3000 COST 200 SKIP_RETURN_CODE 77
                       ENVIRONMENT STORMMESH_PROGRAM=$<TARGET_FILE:stormmesh>)
endfunction()

add_chaos_test(signals_and_old_site_disk pause_after_lockout signal_processes roll_back_site_disk)
add_chaos_test(site_disks_then_historian_disk erase_site_disks erase_historian_disk)
add_chaos_test(old_historian_disk_then_site_disks roll_back_historian_disk erase_site_disks)
add_chaos_test(full_disks fill_historian_disk fill_site_disks fill_site_disks)
