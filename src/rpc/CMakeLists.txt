find_package(OpenSSL REQUIRED)
find_library(LEASEFS_STATIC_SSL libssl.a REQUIRED)
find_library(LEASEFS_STATIC_CRYPTO libcrypto.a REQUIRED)

# A process has only one libssl.so.3, and its application may need a later version than ours. So
# libleasefs has a private copy, which its version script hides. Programs use the shared libraries.
set(is_in_shared_library $<STREQUAL:$<TARGET_PROPERTY:TYPE>,SHARED_LIBRARY>)
leasefs_add_component(rpc leasefs_protocol PkgConfig::sodium)
target_include_directories(leasefs_rpc SYSTEM PUBLIC ${OPENSSL_INCLUDE_DIR})
target_link_libraries(leasefs_rpc INTERFACE
  $<IF:${is_in_shared_library},${LEASEFS_STATIC_SSL},OpenSSL::SSL>
  $<${is_in_shared_library}:${LEASEFS_STATIC_CRYPTO}>)
