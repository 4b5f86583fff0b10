#include "cli/metadata_store.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cluster/key_directory.h"
#include "journal/backup.h"

namespace leasefs::cli {
namespace {

// A restore usually follows the start of new etcd members, which must first elect a leader.
constexpr Duration kEtcdElectionTimeout = 30s;
constexpr Duration kEtcdRetryDelay = 100ms;

}  // namespace

MetadataStore::MetadataStore(CLI::App& command) : settings_(command) {
  metadata_.add_to(settings_);
  settings_.restrict_to({"etcd_endpoints", "key_file", "encryption"});
}

Status MetadataStore::connect() {
  RETURN_IF_ERROR(settings_.load_values());
  ASSIGN_OR_RETURN(key_, cluster::load_server_key(metadata_.server.key_file));
  ASSIGN_OR_RETURN(const etcd::TlsCredentials credentials, etcd::issue_credentials(key_));
  store_.emplace(client_.emplace(runtime_.emplace(1), metadata_.etcd_endpoints, credentials));
  return {};
}

Result<uint64_t> MetadataStore::read_last_index() {
  const LocalTime deadline = runtime_->get_time() + kEtcdElectionTimeout;
  while (true) {
    Result<uint64_t> index = runtime_->run_task(store_->read_last_index());
    if (index || runtime_->get_time() > deadline) return index;
    std::this_thread::sleep_for(kEtcdRetryDelay);
  }
}

Result<journal::Backup> MetadataStore::read_backup() {
  ASSIGN_OR_RETURN(const uint64_t last_index, read_last_index());
  if (last_index == 0) return make_error(ErrorCode::kNotFound, "etcd holds no metadata");
  return runtime_->run_task(journal::read_backup(*store_, last_index));
}

void MetadataStore::record_backup_time(int64_t wall_time_ns) {
  const Status status = runtime_->run_task(etcd::record_backup_time(*client_, wall_time_ns));
  if (!status)
    spdlog::warn("`leasefs status` will not show this backup: {}", status.error().message);
}

}  // namespace leasefs::cli
