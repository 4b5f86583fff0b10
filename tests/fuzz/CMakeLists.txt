# Each NAME_fuzzer.cpp defines LLVMFuzzerTestOneInput. The `fuzz` preset links it with libFuzzer and
# adds a test; the other presets only compile it. Seed inputs go into corpus/NAME_fuzzer/.
add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source ${fuzzer_sources})
  cmake_path(GET source STEM name)
  if(LEASEFS_SANITIZERS MATCHES "fuzzer")
    add_executable(${name} ${source})
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
    set(corpus ${CMAKE_CURRENT_BINARY_DIR}/corpus/${name})
    file(MAKE_DIRECTORY ${corpus})
    file(GLOB seed_directory corpus/${name})
    add_test(NAME ${name}
      COMMAND ${name} -max_total_time=${LEASEFS_FUZZ_SECONDS} ${corpus} ${seed_directory})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  else()
    add_library(${name} OBJECT ${source})
  endif()
  target_include_directories(${name} PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name} PRIVATE leasefs_journal leasefs_simulation
    $<TARGET_NAME_IF_EXISTS:leasefs_data> $<TARGET_NAME_IF_EXISTS:leasefs_metadata>)
  add_dependencies(fuzzers ${name})
endforeach()
