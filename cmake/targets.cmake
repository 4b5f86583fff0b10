# Parsing the headers takes most of a file's compile time, so several files are compiled as one.
# File-local names must therefore be unique within a component.
option(LEASEFS_UNITY_BUILD "Compile the files of a component in batches" ON)
set(CMAKE_UNITY_BUILD_BATCH_SIZE 8)

add_custom_target(generated_headers)

# Sets `output` to the files that match `pattern` below the current directory, except those in
# subdirectories that have their own CMakeLists.txt.
function(leasefs_find_sources output pattern)
  file(GLOB_RECURSE paths CONFIGURE_DEPENDS ${CMAKE_CURRENT_LIST_DIR}/${pattern})
  file(GLOB nested_lists ${CMAKE_CURRENT_LIST_DIR}/*/CMakeLists.txt)
  foreach(nested_list ${nested_lists})
    cmake_path(GET nested_list PARENT_PATH nested_directory)
    file(GLOB_RECURSE nested_paths ${nested_directory}/${pattern})
    list(REMOVE_ITEM paths ${nested_paths})
  endforeach()
  set(${output} ${paths} PARENT_SCOPE)
endfunction()

# Builds the static library leasefs_<name> from the .cpp and .proto files of the current directory.
# The remaining arguments are its link dependencies.
function(leasefs_add_component name)
  leasefs_find_sources(sources *.cpp)
  leasefs_find_sources(protos *.proto)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  file(GLOB shared_protos ${PROJECT_SOURCE_DIR}/src/protocol/*.proto)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  foreach(proto ${protos})
    file(RELATIVE_PATH relative_path ${PROJECT_SOURCE_DIR}/src ${proto})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_directory}/${relative_path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I${PROJECT_SOURCE_DIR}/src --cpp_out=${output_directory} ${proto}
      DEPENDS ${protos} ${shared_protos})
    list(APPEND sources ${stem}.cc)
    list(APPEND generated_headers ${stem}.h)
    # protoc gives its file-local variables the same names in every file.
    set_source_files_properties(${stem}.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endforeach()
  add_custom_target(leasefs_${name}_headers DEPENDS ${generated_headers})
  add_dependencies(generated_headers leasefs_${name}_headers)
  add_library(leasefs_${name} STATIC ${sources})
  set_target_properties(leasefs_${name} PROPERTIES UNITY_BUILD ${LEASEFS_UNITY_BUILD})
  target_include_directories(leasefs_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(leasefs_${name} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(leasefs_${name} PUBLIC ${ARGN})
endfunction()

# Builds the GoogleTest program <name>_test from the .cpp files of the current directory.
# SHARD_COUNT splits it into that many CTest tests, and LAUNCHER is a command that starts each. The
# arguments before these are its link dependencies.
function(leasefs_add_test name)
  cmake_parse_arguments(option "" SHARD_COUNT LAUNCHER ${ARGN})
  leasefs_find_sources(sources *.cpp)
  add_executable(${name}_test ${sources})
  set_target_properties(${name}_test PROPERTIES UNITY_BUILD ${LEASEFS_UNITY_BUILD})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE GTest::gtest_main GTest::gmock rapidcheck
                                             ${option_UNPARSED_ARGUMENTS})
  set(command ${option_LAUNCHER} $<TARGET_FILE:${name}_test>)
  if(NOT option_SHARD_COUNT)
    add_test(NAME ${name}_test COMMAND ${command})
    return()
  endif()
  math(EXPR last_index "${option_SHARD_COUNT} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${name}_test_${index} COMMAND ${command})
    set_tests_properties(${name}_test_${index} PROPERTIES ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${option_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
