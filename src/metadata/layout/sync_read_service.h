// SYNCREAD: makes other handles commit before a read on a writable handle.
#pragma once

#include "metadata/layout/layout_encoder.h"
#include "metadata/namespace/read_guard.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class SyncReadService {
 public:
  SyncReadService(Term& term, Sessions& sessions, Recalls& recalls, LayoutEncoder& encoder,
                  ReadGuard& read_guard)
      : term_(term),
        sessions_(sessions),
        recalls_(recalls),
        encoder_(encoder),
        read_guard_(read_guard) {}

  Task<Result<pb::SyncRead::Reply>> synchronize_read(const Caller& caller,
                                                     const pb::SyncRead::Request& request);

 private:
  // The readers that share one flush of the file's writers.
  struct Round {
    explicit Round(Runtime& runtime) : finished(runtime) {}

    ByteRange range;
    LayoutId only_reader_id = 0;         // Needs no flush; 0 if the round has several layouts.
    std::vector<const Caller*> callers;  // They await `finished`.
    Condition finished;
  };

  // The readers of the next round wait for `round` too.
  [[nodiscard]] std::optional<std::string> describe_waiting_reader(FileId file_id,
                                                                   const Round& round) const;
  Task<> run_rounds(FileId file_id);

  Term& term_;
  Sessions& sessions_;
  Recalls& recalls_;
  LayoutEncoder& encoder_;
  ReadGuard& read_guard_;
  // Has an entry while run_rounds() runs for the file; null if no reader awaits the next round.
  absl::flat_hash_map<FileId, std::unique_ptr<Round>> next_rounds_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
