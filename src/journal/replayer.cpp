#include "journal/replayer.h"

namespace leasefs::journal {

bool is_transient(const Error& error) {
  return error.code == ErrorCode::kTimeout || error.code == ErrorCode::kDisconnected;
}

Task<Status> Replayer::load_snapshot() {
  CO_ASSIGN_OR_RETURN(Snapshot snapshot, co_await store_.load_snapshot());
  Result<DecodedSnapshot> decoded = decode_snapshot(snapshot);
  if (decoded && loader_ != nullptr) {
    CO_ASSIGN_OR_RETURN(position_, co_await loader_->load_state(*decoded));
    partial_record_.clear();
    co_return {};
  }
  Status status =
      decoded ? state_machine_.restore_state(decoded->state) : tl::unexpected(decoded.error());
  if (!status) {
    co_return make_error(ErrorCode::kCorrupt, "cannot load journal snapshot {}: {}", snapshot.index,
                         status.error().message);
  }
  position_ = decoded->position;
  partial_record_.clear();
  co_return {};
}

Task<Result<size_t>> Replayer::replay_entries(Duration wait) {
  CO_ASSIGN_OR_RETURN(std::vector<std::string> entries,
                      co_await store_.read_entries(position_.index + 1, wait));
  if (loader_ != nullptr) co_await loader_->prepare_entries(entries);
  for (const std::string& bytes : entries) {
    if (Status status = apply_entry(bytes); !status) {
      co_return make_error(ErrorCode::kCorrupt, "cannot apply journal entry {}: {}",
                           position_.index + 1, status.error().message);
    }
  }
  co_return entries.size();
}

Status Replayer::apply_entry(std::string_view bytes) {
  ASSIGN_OR_RETURN(Entry entry, decode_entry(bytes));
  if (entry.index() != position_.index + 1 || entry.term() < position_.term) {
    return make_error(ErrorCode::kCorrupt, "index {} of term {} cannot follow index {} of term {}",
                      entry.index(), entry.term(), position_.index, position_.term);
  }
  if (entry.leader_time() != 0)
    state_machine_.record_leader_time(entry.term(), entry.leader_time());
  if (entry.term() > position_.term) partial_record_.clear();
  for (int index = 0; index < entry.fragments_size(); ++index) {
    partial_record_ += entry.fragments(index);
    if (entry.is_continued() && index + 1 == entry.fragments_size()) break;
    RETURN_IF_ERROR(state_machine_.apply_record(std::exchange(partial_record_, {})));
  }
  position_.advance_to(entry, bytes.size());
  store_.record_progress(entry.term(), entry.leader_time(), /*is_leader=*/false);
  return {};
}

}  // namespace leasefs::journal
