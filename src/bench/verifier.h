// Reads a benchmark file and compares it with what was written.
#pragma once

#include "bench/access_pattern.h"
#include "bench/rank.h"

namespace leasefs::bench {

struct ExpectedFile {
  std::string path;
  uint64_t file_index = 0;
  const FileContent* content = nullptr;
  const AccessPattern* pattern = nullptr;  // Its holes must be zeros; null if there are none.
};

// Fails with kCorrupt and names the first wrong byte unless `bytes` belong at `offset` of `file`.
Status compare_bytes(const ExpectedFile& file, uint64_t offset, std::string_view bytes);

// Records wrong bytes, short reads and wrong sizes as mismatches of a rank. Only I/O fails a call.
class Verifier {
 public:
  explicit Verifier(Rank& rank) : rank_(rank) {}

  // Reads `ranges` in one call.
  Status verify_ranges(FileHandle& handle, const ExpectedFile& file,
                       std::span<const ByteRange> ranges);
  // Reads `range` in as many calls as its length requires.
  Status verify_range(FileHandle& handle, const ExpectedFile& file, ByteRange range);
  // Opens `file`, verifies `range` and, if it is set, `expected_size`, and closes it.
  Status verify_closed_file(const ExpectedFile& file, ByteRange range,
                            std::optional<uint64_t> expected_size);
  void verify_size(const std::string& path, uint64_t actual_size, uint64_t expected_size);

 private:
  Rank& rank_;
  std::vector<char> buffer_;
  std::vector<client::ReadPiece> pieces_;
};

// Writes the content of `range`, in as many calls as its length requires.
Status write_range(FileHandle& handle, const ExpectedFile& file, ByteRange range);

}  // namespace leasefs::bench
