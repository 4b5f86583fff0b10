#include "cli/metadata_store.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "cluster/key_directory.h"
#include "metadata/disk/checkpoint_transfer.h"
#include "metadata/disk/image.h"
#include "rpc/tcp_network.h"

namespace leasefs::cli {
namespace {

// A restore usually follows the start of new etcd members, which must first elect a leader.
constexpr Duration kEtcdElectionTimeout = 30s;
constexpr Duration kEtcdRetryDelay = 100ms;

}  // namespace

MetadataStore::MetadataStore(CLI::App& command) : settings_(command) {
  metadata_.add_to(settings_);
  settings_.restrict_to({"etcd_endpoints", "key_file", "data_dir"});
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

Result<journal::Backup> MetadataStore::read_backup(PageSink write_page) {
  ASSIGN_OR_RETURN(const uint64_t last_index, read_last_index());
  if (last_index == 0) return make_error(ErrorCode::kNotFound, "etcd holds no metadata");
  return runtime_->run_task(create_reader(std::move(write_page))->read_backup(last_index));
}

std::unique_ptr<journal::BackupReader> MetadataStore::create_reader(PageSink write_page) {
  if (!write_page) return std::make_unique<journal::BackupReader>(*store_);
  if (!network_) network_ = rpc::create_tcp_network(*runtime_, key_);
  // The pages of a second checkpoint would mix with those of the first.
  return std::make_unique<journal::BackupReader>(
      *store_, [this, write_page](journal::LogPosition snapshot, std::string& state) mutable {
        const bool is_marker = state.starts_with(metadata::kMarkerPrefix);
        return fetch_checkpoint(snapshot, state,
                                is_marker ? std::exchange(write_page, {}) : write_page);
      });
}

Task<Result<journal::LogPosition>> MetadataStore::fetch_checkpoint(journal::LogPosition snapshot,
                                                                   std::string& state,
                                                                   PageSink write_page) {
  if (!write_page) {
    co_return make_error(ErrorCode::kRetryLater,
                         "the journal was trimmed during the backup; repeat it");
  }
  if (!state.starts_with(metadata::kMarkerPrefix)) co_return snapshot;
  metadata::CheckpointFetcher fetcher(*runtime_, *network_);
  metadata::stored::CheckpointReport report;
  CO_ASSIGN_OR_RETURN(*report.mutable_header(),
                      co_await fetcher.open_source(*store_, snapshot, ""));
  // Like a server that copies a checkpoint, it asks the servers to keep the entries after that.
  report.set_name(fmt::format("(backup {:016x})", runtime_->generate_random()));
  CO_RETURN_IF_ERROR(co_await store_->save_node_value(report.name(), report.SerializeAsString()));
  Status status;
  while (status) {
    Result<std::optional<std::string>> page = co_await fetcher.fetch_page();
    if (page && !*page) break;
    status = page ? write_page(std::move(**page)) : tl::unexpected(page.error());
  }
  // A trim spares the entries since the previous marker, which leaves time to read them.
  std::ignore = co_await store_->save_node_value(report.name(), "");
  CO_RETURN_IF_ERROR(status);
  state = std::string(metadata::kImagePrefix) + metadata::encode_checkpoint_header(report.header());
  co_return metadata::get_position(report.header());
}

void MetadataStore::record_backup_time(int64_t wall_time_ns) {
  const Status status = runtime_->run_task(etcd::record_backup_time(*client_, wall_time_ns));
  if (!status)
    spdlog::warn("`leasefs status` will not show this backup: {}", status.error().message);
}

}  // namespace leasefs::cli
