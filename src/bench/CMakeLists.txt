find_package(nlohmann_json REQUIRED)
leasefs_add_component(bench leasefs_admin nlohmann_json::nlohmann_json PkgConfig::sodium)
