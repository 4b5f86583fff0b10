add_library(leasefs_write_ring SHARED interposer.c)
target_include_directories(leasefs_write_ring PRIVATE ${PROJECT_SOURCE_DIR}/src)
