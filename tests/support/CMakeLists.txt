find_package(nlohmann_json REQUIRED)

add_executable(leasefs_test_client main.cpp faulty_clock.cpp protocol_commands.cpp session_commands.cpp)
target_include_directories(leasefs_test_client PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_options(leasefs_test_client PRIVATE -Wl,--wrap=clock_gettime)
target_link_libraries(leasefs_test_client PRIVATE leasefs_client nlohmann_json::nlohmann_json)

add_executable(leasefs_packet_delay packet_delay.cpp)
target_link_libraries(leasefs_packet_delay PRIVATE fmt::fmt Threads::Threads)
