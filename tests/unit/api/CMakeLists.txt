# Needs a running cluster, so test_library.py runs it and CTest does not.
add_executable(library_test library_test.cpp)
target_link_libraries(library_test PRIVATE leasefs_api GTest::gtest_main GTest::gmock)

# For compiler warnings and clang-tidy. test_process_scenarios.py compiles its own copy without a
# sanitizer runtime, which cannot run at the resource limits.
add_executable(process_scenarios process_scenarios.c)
target_link_libraries(process_scenarios PRIVATE leasefs_api Threads::Threads)
