// A steady stream of small writes, as the background of the recall and failover benchmarks.
#pragma once

#include "bench/verifier.h"

namespace leasefs::bench {

struct WriteLoadOptions {
  uint64_t record_size = 4 * kKiB;
  Duration interval = 250ms;  // The mean pause of one client between two records.
};

// The duration of each record's write, and of its commit if there is one.
inline constexpr const char* kRecordSample = "record_s";

// One rank's load: consecutive records in its own region of each file.
class BackgroundWriters {
 public:
  BackgroundWriters(Rank& rank, WriteLoadOptions options, ByteRange region)
      : rank_(rank), options_(options), region_(region), content_(rank.get_content(0)) {}

  Status open_file(const std::string& path);
  // Writes the next record of the next file. A full region starts again at its beginning.
  Status write_record(bool should_commit);
  // Writes records until the rank's barriers are released.
  Status write_until_released(bool should_commit);
  // At least one file must be open.
  [[nodiscard]] std::string get_first_ticket() const { return files_.front().handle->get_ticket(); }
  Status close_files();
  // Reads every record back through a new client.
  Status verify_records();

 private:
  struct File {
    ExpectedFile expected;
    std::unique_ptr<FileHandle> handle;
    uint64_t next_offset;
    uint64_t written_end;
  };

  Rank& rank_;
  WriteLoadOptions options_;
  ByteRange region_;
  std::shared_ptr<const FileContent> content_;
  std::vector<File> files_;
  uint64_t record_count_ = 0;
};

// Creates `path` as a hole of `size` bytes.
Status create_sparse_file(FileClient& client, const std::string& path, uint64_t size);

}  // namespace leasefs::bench
