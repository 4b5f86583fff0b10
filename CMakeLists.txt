cmake_minimum_required(VERSION 3.25)
project(leasefs VERSION 0.3.0 LANGUAGES C CXX)

if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  message(FATAL_ERROR "GCC 12 destroys temporaries of co_await expressions twice; "
                      "use `cmake --preset release`, which selects Clang 19")
endif()

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR}/lib)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers
                    $<$<CXX_COMPILER_ID:Clang>:-Wthread-safety>)
# Object files are then the same in every checkout, so ccache can share them.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
# Asio otherwise selects its allocator by whether a standard header was included before it.
add_compile_definitions(ASIO_HAS_STD_ALIGNED_ALLOC)
add_link_options(-fuse-ld=mold -Wl,--as-needed)
set(LEASEFS_SANITIZERS "" CACHE STRING "Value of -fsanitize=; empty for none")
if(LEASEFS_SANITIZERS)
  add_compile_options(-fsanitize=${LEASEFS_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${LEASEFS_SANITIZERS})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(Protobuf REQUIRED)
find_package(absl REQUIRED)
find_package(spdlog REQUIRED)
find_package(GTest REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
pkg_check_modules(uring REQUIRED IMPORTED_TARGET liburing)

include(cmake/targets.cmake)
enable_testing()

file(GLOB component_lists CONFIGURE_DEPENDS src/*/CMakeLists.txt tests/*/CMakeLists.txt)
# Ninja starts compilers in this order, and the metadata server has the longest compilations.
list(PREPEND component_lists ${PROJECT_SOURCE_DIR}/src/metadata/CMakeLists.txt)
list(REMOVE_DUPLICATES component_lists)
foreach(component_list ${component_lists})
  cmake_path(GET component_list PARENT_PATH component_directory)
  add_subdirectory(${component_directory})
endforeach()
