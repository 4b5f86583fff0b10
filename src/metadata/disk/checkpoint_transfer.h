// Copies a checkpoint from one metadata server to another, or to a backup.
#pragma once

#include "journal/checkpointer.h"
#include "metadata/disk/transfer.pb.h"
#include "metadata/state/key_value_store.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

// Runs `work`, which must own everything that it uses, on a background thread.
template <typename Work>
Task<std::invoke_result_t<Work>> compute_in_background(Runtime& runtime, Work work) {
  using Value = std::invoke_result_t<Work>;
  const Promise<Value> promise(runtime);
  const auto result = std::make_shared<std::optional<Value>>();
  runtime.post_background([result, work = std::move(work)]() mutable { *result = work(); },
                          [result, promise] { promise.set_value(std::move(**result)); });
  co_return co_await promise.get_future();
}

journal::LogPosition get_position(const stored::CheckpointHeader& header);
stored::CheckpointHeader make_header(const journal::LogPosition& position, uint64_t disk_id);

// Returns the reports of the journal with `journal_id`, the highest index first.
Task<Result<std::vector<stored::CheckpointReport>>> list_checkpoint_reports(journal::Store& store,
                                                                            uint64_t journal_id);
// True if the entries in `store` continue the checkpoint, and false if it is out of date. Fails
// with kNotPermitted if it is not part of their history, so that it may be the only copy of its
// own.
Task<Result<bool>> is_checkpoint_current(journal::Store& store, stored::CheckpointHeader header,
                                         journal::LogPosition snapshot);

class CheckpointSource {
 public:
  CheckpointSource(Runtime& runtime, std::shared_ptr<KeyValueStore> disk)
      : runtime_(runtime), disk_(std::move(disk)) {}

  Task<Result<rpc::Response<pb::ReadCheckpoint>>> read_checkpoint(
      rpc::Call<pb::ReadCheckpoint> call);
  void close_idle_views();

 private:
  struct View {
    std::shared_ptr<KeyValueReader> reader;
    LocalTime use_time;
  };

  Task<Result<pb::ReadCheckpoint::Reply>> open_view();

  Runtime& runtime_;
  std::shared_ptr<KeyValueStore> disk_;
  std::map<uint64_t, View> views_;
};

// Reads the checkpoint of one of the servers that have reported one.
class CheckpointFetcher {
 public:
  CheckpointFetcher(Runtime& runtime, rpc::Network& network)
      : runtime_(runtime), network_(network) {}

  // Finds a checkpoint that `store` continues, on another server than `own_name`.
  Task<Result<stored::CheckpointHeader>> open_source(journal::Store& store,
                                                     journal::LogPosition snapshot,
                                                     std::string own_name);
  // Returns a batch with the next pairs, or nothing after the last one. None has the header.
  Task<Result<std::optional<std::string>>> fetch_page();

 private:
  void request_page();

  Runtime& runtime_;
  rpc::Network& network_;
  std::string address_;
  rpc::ChannelPointer channel_;
  pb::ReadCheckpoint::Request request_;
  std::optional<Future<Result<rpc::Response<pb::ReadCheckpoint>>>> response_;
};

}  // namespace leasefs::metadata
