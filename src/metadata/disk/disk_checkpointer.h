// Keeps the state of a metadata server on its local disk: loads it, replaces a checkpoint that the
// journal no longer continues, saves new ones, and bounds the cache.
#pragma once

#include "metadata/disk/checkpoint_transfer.h"
#include "metadata/disk/journal_trimmer.h"
#include "metadata/metadata_server.h"

namespace leasefs::metadata {

class DiskCheckpointer final : public journal::Checkpointer {
 public:
  // `options.disk` must be set. `is_open` is true for the files that soft layouts keep in memory.
  DiskCheckpointer(Runtime& runtime, rpc::Network& network, journal::Store& store, State& state,
                   const MetadataServerOptions& options, std::function<bool(FileId)> is_open);

  Task<Result<journal::LogPosition>> load_state(journal::DecodedSnapshot snapshot) override;
  Task<> prepare_entries(std::span<const std::string> entries) override;
  [[nodiscard]] double measure_growth(const journal::LogPosition& position) const override;
  Future<Result<std::string>> capture_state() override;
  void start_saving(const journal::LogPosition& position,
                    Future<Result<std::string>> state) override;
  [[nodiscard]] uint64_t get_disk_limit() const override { return trimmer_.get_disk_limit(); }

  CheckpointSource& get_source() { return source_; }

 private:
  // Both return the header of the new checkpoint.
  Task<Result<stored::CheckpointHeader>> copy_checkpoint(journal::LogPosition snapshot);
  Task<Result<stored::CheckpointHeader>> prepare_disk(journal::DecodedSnapshot snapshot,
                                                      std::shared_ptr<State> state);
  Task<> save_checkpoint(journal::LogPosition position, Future<Result<std::string>> changes);
  Task<> evict_periodically();

  Runtime& runtime_;
  rpc::Network& network_;
  journal::Store& store_;
  State& state_;
  const MetadataServerOptions& options_;
  const std::shared_ptr<KeyValueStore> disk_;
  const std::function<bool(FileId)> is_open_;
  CheckpointSource source_{runtime_, disk_};
  JournalTrimmer trimmer_;
  Semaphore disk_mutex_{runtime_, 1};  // Held by a load or a save.
  bool is_loaded_ = false;             // `state_` belongs to the content of `disk_`.
  uint64_t disk_id_ = 0;
  journal::LogPosition saved_position_;
  stored::Settings captured_settings_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
