add_layer_test(orders stormmesh_order_client stormmesh_controller_service)
target_sources(orders_test PRIVATE ../log/test_network.cpp)
add_program_tests(orders)

# Seeds in which a release was acknowledged too early.
foreach(seed 300001683 300002732 300003988)
  add_test(NAME FaultSearch.ReleaseRegression${seed} COMMAND fault_search --first-seed ${seed} --orders)
endforeach()
add_test(NAME FaultSearch.ReleaseRegression750000088 COMMAND fault_search --first-seed 750000088 --partitions)
