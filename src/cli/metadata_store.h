// What the `leasefs metadata` commands share: a metadata server's --config, and its etcd cluster.
#pragma once

#include "cli/backup_file.h"
#include "cli/metadata_settings.h"
#include "etcd/store/store.h"
#include "journal/backup.h"

namespace leasefs::cli {

class MetadataStore {
 public:
  explicit MetadataStore(CLI::App& command);

  // Loads the settings and the key. It must precede the other methods.
  Status connect();
  // Waits for etcd to elect a leader. Returns 0 for an empty journal.
  Result<uint64_t> read_last_index();
  // Fails with kNotFound for an empty journal. Without `write_page`, the state may be a marker.
  Result<journal::Backup> read_backup(PageSink write_page = {});
  // Returns a reader that replaces a marker with the checkpoint of a metadata server.
  std::unique_ptr<journal::BackupReader> create_reader(PageSink write_page);
  // Tells `status` that a backup has the metadata as of `wall_time_ns`. A failure is only logged.
  void record_backup_time(int64_t wall_time_ns);

  RealRuntime& get_runtime() { return *runtime_; }
  etcd::EtcdClient& get_client() { return *client_; }
  etcd::Store& get_store() { return *store_; }
  [[nodiscard]] const MetadataSettings& get_settings() const { return metadata_; }
  [[nodiscard]] const rpc::Key& get_key() const { return key_; }

 private:
  Task<Result<journal::LogPosition>> fetch_checkpoint(journal::LogPosition snapshot,
                                                      std::string& state, PageSink write_page);

  Settings settings_;
  MetadataSettings metadata_;
  rpc::Key key_;
  std::optional<RealRuntime> runtime_;
  std::unique_ptr<rpc::Network> network_;
  std::optional<etcd::EtcdClient> client_;
  std::optional<etcd::Store> store_;
};

// Both add a subcommand to `leasefs metadata`.
void add_archive_command(CLI::App& group);
void add_finish_restore_command(CLI::App& group);

}  // namespace leasefs::cli
