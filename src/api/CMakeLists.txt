include(CMakePackageConfigHelpers)

# The target `leasefs` is the program.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(leasefs_api SHARED ${sources})
target_include_directories(leasefs_api PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:include>)
target_compile_definitions(leasefs_api PRIVATE LEASEFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(leasefs_api PRIVATE leasefs_client)
# nodelete: libprotobuf's descriptor registry and pthread keys point into the library after dlclose.
target_link_options(leasefs_api PRIVATE LINKER:-z,nodelete LINKER:--wrap=aligned_alloc
  LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(leasefs_api PROPERTIES
  OUTPUT_NAME leasefs EXPORT_NAME leasefs VERSION ${PROJECT_VERSION} SOVERSION 0
  LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

configure_file(leasefs.pc.in leasefs.pc @ONLY)
write_basic_package_version_file(leasefs-config-version.cmake COMPATIBILITY SameMajorVersion)

install(TARGETS leasefs_api EXPORT leasefs LIBRARY DESTINATION lib)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/leasefs DESTINATION include)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/leasefs.pc DESTINATION lib/pkgconfig)
install(EXPORT leasefs FILE leasefs-config.cmake NAMESPACE leasefs:: DESTINATION lib/cmake/leasefs)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/leasefs-config-version.cmake
  DESTINATION lib/cmake/leasefs)
