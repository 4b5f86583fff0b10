// A simulated disk that outlives the processes of its node and aborts on a misaligned write.
#pragma once

#include "common/disk.h"
#include "simulation/file_image.h"
#include "simulation/simulator.h"

namespace leasefs::simulation {

struct DiskOptions {
  DurationRange latency{20us, 500us};
  uint64_t capacity_bytes = 1024 * kGiB;
  // The probability that an operation fails with kIo. A failed write or sync has a partial effect.
  double error_probability = 0;
  // Reads and writes transfer their bytes one after another at this rate; 0 for no limit.
  uint64_t bytes_per_second = 0;
  // Reads that include this offset of any file fail with kIo, as for a bad sector.
  std::optional<uint64_t> unreadable_offset;
};

class SimulatedDisk : public Disk {
 public:
  using Snapshot = std::map<std::string, FileImage>;

  explicit SimulatedDisk(Node& node, DiskOptions options = {});

  // Changes take effect at once.
  DiskOptions& get_options() { return options_; }
  // No operation completes while the disk hangs.
  void set_hanging(bool is_hanging);

  // Call one of the following after destroying the process that used the disk.

  // Operations in flight take effect partly or not at all; unsynced changes stay unsynced.
  void kill_process();
  // As kill_process(), where no operation in flight takes effect.
  void discard_operations() { operations_.clear(); }
  // As kill_process(), and keeps only a random subset of the unsynced blocks and directory changes.
  void lose_power();
  void restore_snapshot(const Snapshot& snapshot);
  void wipe_files() { restore_snapshot({}); }

  // Returns the files as the process sees them now.
  [[nodiscard]] Snapshot take_snapshot() const;
  [[nodiscard]] uint64_t get_used_bytes() const;
  [[nodiscard]] bool has_file(const std::string& name) const { return directory_.contains(name); }
  [[nodiscard]] bool has_operations() const { return !operations_.empty(); }
  // `offset` must lie in a written block of the file `name`.
  void flip_bit(const std::string& name, uint64_t offset, int bit_index = 0);
  // Flips a bit of a random non-zero byte. Returns the file's name, or nullopt if it finds none.
  std::optional<std::string> flip_random_bit();
  [[nodiscard]] uint64_t get_flipped_bit_count() const { return flipped_file_names_.size(); }
  // Counts the flips in all files that have had this name.
  [[nodiscard]] uint64_t count_flipped_bits(std::string_view name) const;
  [[nodiscard]] uint64_t get_prefetched_bytes() const { return prefetched_bytes_; }

  Future<Result<OpenedFile>> open_file(std::string name, OpenMode mode) override;
  Future<Status> remove_file(std::string name) override;
  Future<Status> rename_file(std::string old_name, std::string new_name) override;
  Future<Status> sync_directory() override;
  Future<Result<std::vector<DiskEntry>>> list_files() override;
  Future<Result<DiskSpace>> get_space() override;

 private:
  class SimulatedFile;
  using ImagePointer = std::shared_ptr<FileImage>;
  using Directory = std::map<std::string, ImagePointer>;
  // An empty `old_name` creates and an empty `new_name` removes.
  struct DirectoryChange {
    std::string old_name;
    std::string new_name;
    ImagePointer image;

    void apply_to(Directory& directory) const;
  };
  enum class Outcome { kSuccess, kError, kInterrupted };

  // After the latency, completes with the result of `perform(outcome)`, which is discarded unless
  // `outcome` is kSuccess.
  template <typename T, typename Function>
  Future<Result<T>> start_operation(Function perform, uint64_t byte_count = 0);
  // Returns how long `byte_count` bytes wait for earlier transfers and their own.
  Duration schedule_transfer(uint64_t byte_count);
  void complete_operation(uint64_t id);
  void change_directory(DirectoryChange change);
  void sync_directory_changes(uint64_t change_count, double probability);
  [[nodiscard]] uint64_t get_free_bytes() const;
  [[nodiscard]] Status check_space(const FileImage& image, uint64_t size) const;

  Node& node_;
  Random& random_;
  DiskOptions options_;
  Directory directory_;
  Directory durable_directory_;
  std::deque<DirectoryChange> unsynced_changes_;
  uint64_t synced_change_count_ = 0;
  std::map<uint64_t, absl::AnyInvocable<void(Outcome)>> operations_;
  uint64_t next_operation_id_ = 0;
  std::vector<std::string> flipped_file_names_;  // One for each flip.
  uint64_t prefetched_bytes_ = 0;
  SimulatedTime transfer_end_time_{};
  bool is_hanging_ = false;
  std::vector<uint64_t> hanging_ids_;
};

}  // namespace leasefs::simulation
