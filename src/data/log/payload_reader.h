// Reads scattered parts of a log with few disk operations and verifies their stored checksums.
#pragma once

#include <absl/types/span.h>

#include "data/disk/storage.h"
#include "data/index/extent_index.h"

namespace leasefs::data {

// Describes a byte sequence as holes and parts of the original bytes of stored payloads. Of a
// fragment, those are the stored cells.
class DiskReadPlan {
 public:
  struct Part {
    PayloadPointer payload;
    uint32_t payload_offset = 0;
    uint32_t length = 0;
    uint64_t output_offset = 0;

    // In a compressed payload, an estimate by its mean ratio.
    [[nodiscard]] ByteRange estimate_log_range() const;
  };

  void add_payload(const PayloadPointer& payload) {
    add_part(payload, 0, payload->get_original_size());
  }
  // For extents of fragments, it adds the cells of their rows once each, in no particular order.
  void add_extents(const StoredExtents& extents);
  void add_rows(const FragmentRows& fragment);
  // Adds bytes of the cell of `row`. If that is not stored, the read finds lost bytes.
  void add_cell_part(const PayloadPointer& payload, uint32_t row, uint32_t offset, uint32_t length);
  // Adds the visible bytes of `range`, with zeros for holes.
  void add_range(const ExtentIndex& index, ByteRange range);

  [[nodiscard]] uint64_t get_size() const { return size_; }
  [[nodiscard]] const std::vector<Part>& get_parts() const { return parts_; }

 private:
  void add_part(const PayloadPointer& payload, uint32_t payload_offset, uint32_t length);

  std::vector<Part> parts_;
  uint64_t size_ = 0;
  bool has_lost_cell_ = false;
};

// How the bytes of compressed blocks are returned. With blocks, whole payloads are as stored.
enum class OutputForm {
  kOriginal,
  kBlocks,          // For a client, which detects a block that cannot be decompressed.
  kVerifiedBlocks,  // Each block has been decompressed once.
};

struct ChecksummedData {
  BufferList buffers;
  std::vector<uint32_t> chunk_checksums;  // Of the concatenation of `buffers`.
  // Describes `buffers` if blocks were allowed and any of the bytes are stored compressed.
  std::optional<pb::PieceMap> pieces;
};

struct ReadOutcome {
  ChecksummedData data;  // Valid only if no chunk is corrupt.
  // The log positions of the chunks that failed their checksum or could not be read, and
  // those from get_invalid_block_position().
  std::vector<uint64_t> corrupt_chunks;
  bool has_read_error = false;  // Some of those chunks may be intact.
};

enum class ReadSource {
  kCache,   // The open files, through the page cache.
  kDevice,  // What the server would find after a restart of its machine.
};

Task<ReadOutcome> execute_read_plan(Storage& storage, DiskReadPlan plan,
                                    OutputForm form = OutputForm::kOriginal,
                                    ReadSource source = ReadSource::kCache);

// Fails with kCorrupt unless every block of `payload` can be decompressed.
Task<Status> verify_blocks(Storage& storage, Buffer payload, const pb::BlockTable& message);

// Fails with kCorrupt unless `checksums` are the chunk checksums of `payload`.
Task<Status> verify_payload(Storage& storage, Buffer payload, absl::Span<const uint32_t> checksums);

}  // namespace leasefs::data
