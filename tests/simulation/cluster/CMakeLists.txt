leasefs_add_component(simulated_cluster leasefs_simulation_checkers leasefs_metadata leasefs_data
  leasefs_client leasefs_simulated_key_value)

find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
add_executable(leasefs_simulate main.cpp)
target_link_libraries(leasefs_simulate PRIVATE leasefs_simulated_cluster CLI11::CLI11
  nlohmann_json::nlohmann_json)

if(LEASEFS_SANITIZERS)
  set(seeds_per_core 15)
else()
  set(seeds_per_core 125)
endif()
# It uses every core and no real time, so it yields to the tests that run beside it.
add_test(NAME simulated_cluster
         COMMAND chrt --idle 0 $<TARGET_FILE:leasefs_simulate> --count-per-job ${seeds_per_core})
math(EXPR coded_seeds_per_core "${seeds_per_core} / 5")
add_test(NAME simulated_cluster_with_shards
         COMMAND chrt --idle 0 $<TARGET_FILE:leasefs_simulate> --erasure-coding
                 --count-per-job ${coded_seeds_per_core})
add_test(NAME simulated_cluster_with_metadata_disks
         COMMAND chrt --idle 0 $<TARGET_FILE:leasefs_simulate> --metadata-disks
                 --count-per-job ${coded_seeds_per_core})
set_tests_properties(simulated_cluster simulated_cluster_with_shards
                     simulated_cluster_with_metadata_disks PROPERTIES LABELS exhaustive)
