file(GLOB sources CONFIGURE_DEPENDS *.c)
add_library(leasefs_intercept MODULE ${sources})
target_include_directories(leasefs_intercept PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(leasefs_intercept PRIVATE _GNU_SOURCE)
# It is loaded into programs that have no sanitizer runtime. Lazy binding is unsafe in a signal
# handler with a small stack.
target_compile_options(leasefs_intercept PRIVATE -fno-sanitize=all)
target_link_options(leasefs_intercept PRIVATE -fno-sanitize=all LINKER:-z,now LINKER:-z,defs)
set_target_properties(leasefs_intercept PROPERTIES C_STANDARD 17 C_VISIBILITY_PRESET hidden)
install(TARGETS leasefs_intercept LIBRARY DESTINATION lib)
