// What the `leasefs metadata` commands share: a metadata server's --config, and its etcd cluster.
#pragma once

#include "cli/metadata_settings.h"
#include "etcd/store/store.h"
#include "journal/entry.pb.h"

namespace leasefs::cli {

class MetadataStore {
 public:
  explicit MetadataStore(CLI::App& command);

  // Loads the settings and the key. It must precede the other methods.
  Status connect();
  // Waits for etcd to elect a leader. Returns 0 for an empty journal.
  Result<uint64_t> read_last_index();
  // Fails with kNotFound for an empty journal.
  Result<journal::Backup> read_backup();
  // Tells `status` that a backup has the metadata as of `wall_time_ns`. A failure is only logged.
  void record_backup_time(int64_t wall_time_ns);

  RealRuntime& get_runtime() { return *runtime_; }
  etcd::EtcdClient& get_client() { return *client_; }
  etcd::Store& get_store() { return *store_; }
  [[nodiscard]] const rpc::Key& get_key() const { return key_; }
  [[nodiscard]] Encryption get_encryption() const { return metadata_.server.encryption; }

 private:
  Settings settings_;
  MetadataSettings metadata_;
  rpc::Key key_;
  std::optional<RealRuntime> runtime_;
  std::optional<etcd::EtcdClient> client_;
  std::optional<etcd::Store> store_;
};

// Both add a subcommand to `leasefs metadata`.
void add_archive_command(CLI::App& group);
void add_finish_restore_command(CLI::App& group);

}  // namespace leasefs::cli
