# Needs a running cluster, so test_library.py runs it and CTest does not.
add_executable(library_test library_test.cpp)
target_link_libraries(library_test PRIVATE leasefs_api GTest::gtest_main GTest::gmock)
