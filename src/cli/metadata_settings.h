// The configuration of a metadata server.
#pragma once

#include "cli/server_process.h"
#include "metadata/metadata_server.h"
#include "system/files.h"

namespace leasefs::cli {

struct MetadataSettings {
  ServerSettings server;
  std::vector<std::string> etcd_endpoints;
  metadata::MetadataServerOptions options;
  Duration eviction_timeout{};  // 0 keeps that of `options`.
  uint64_t mirror_count = options.mirror_count;
  uint64_t stripe_unit = options.stripe_unit;
  std::filesystem::path data_directory;  // Empty keeps all metadata in memory and in etcd.
  uint64_t cache_bytes = 2 * kGiB;

  void add_to(Settings& settings);
  // Checks the ranges, and returns `options` completed from the other members.
  [[nodiscard]] Result<metadata::MetadataServerOptions> build_options() const;

  [[nodiscard]] std::filesystem::path get_checkpoint_path() const {
    return data_directory / "checkpoint";
  }
  // The other half of `cache_bytes` is for decoded inodes.
  [[nodiscard]] uint64_t get_block_cache_bytes() const { return cache_bytes / 2; }
  // Creates the directory if it is missing. Fails if a server uses it.
  [[nodiscard]] Result<system::FileLock> lock_data_directory() const;
};

}  // namespace leasefs::cli
