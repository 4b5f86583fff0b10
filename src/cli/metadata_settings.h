// The configuration of a metadata server.
#pragma once

#include "cli/server_process.h"
#include "metadata/metadata_server.h"

namespace leasefs::cli {

struct MetadataSettings {
  ServerSettings server;
  std::vector<std::string> etcd_endpoints;
  metadata::MetadataServerOptions options;
  Duration eviction_timeout{};  // 0 keeps that of `options`.
  uint64_t mirror_count = options.mirror_count;
  uint64_t stripe_unit = options.stripe_unit;

  void add_to(Settings& settings);
  // Checks the ranges, and returns `options` completed from the other members.
  [[nodiscard]] Result<metadata::MetadataServerOptions> build_options() const;
};

}  // namespace leasefs::cli
