find_package(OpenSSL REQUIRED)

leasefs_add_component(rpc leasefs_protocol PkgConfig::sodium OpenSSL::SSL)
