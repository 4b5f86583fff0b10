// The content of a simulated file, as seen by its process and as stored on the medium.
#pragma once

#include <deque>
#include <map>

#include "common/buffer.h"
#include "simulation/random.h"

namespace leasefs::simulation {

// Copies are cheap, because they share immutable blocks.
class FileImage {
 public:
  [[nodiscard]] uint64_t get_size() const { return current_.size; }
  // The result is shorter only at the end of the file.
  [[nodiscard]] Buffer read_range(uint64_t offset, size_t length) const;
  // The offsets of the blocks that have been written.
  [[nodiscard]] std::vector<uint64_t> list_block_offsets() const;

  void write_block(uint64_t offset, std::string_view bytes);
  void set_size(uint64_t size);
  // Changes the medium too. `offset` must lie in a written block.
  void flip_bit(uint64_t offset, int bit_index);

  // The number of changes so far.
  [[nodiscard]] uint64_t get_change_count() const { return synced_count_ + unsynced_.size(); }
  // Makes each of the first `change_count` changes durable with `probability`, and never the rest
  // of those, although they stay visible until a power loss.
  void sync_changes(uint64_t change_count, Random& random, double probability = 1);
  // Keeps each unsynced change with `probability`.
  void lose_power(Random& random, double probability);

 private:
  using Block = std::shared_ptr<const std::string>;
  struct Change {
    enum class Kind { kWrite, kGrow, kShrink };
    Kind kind;
    uint64_t offset;  // Of the block, or the new size.
    Block block;
  };
  struct Content {
    uint64_t size = 0;
    std::map<uint64_t, Block> blocks;  // By offset.

    void apply_change(const Change& change);
  };

  void add_change(Change change);

  Content current_;
  Content durable_;
  std::deque<Change> unsynced_;
  uint64_t synced_count_ = 0;
};

}  // namespace leasefs::simulation
