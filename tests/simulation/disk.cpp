#include "simulation/disk.h"

#include "common/buffer_alignment.h"

namespace leasefs::simulation {
namespace {

tl::unexpected<Error> make_not_found_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "file {} does not exist", name);
}

}  // namespace

template <typename T, typename Function>
Future<Result<T>> SimulatedDisk::start_operation(Function perform, uint64_t byte_count) {
  Promise<Result<T>> promise(node_);
  const uint64_t id = next_operation_id_++;
  operations_[id] = [promise, perform = std::move(perform)](Outcome outcome) mutable {
    Result<T> result = perform(outcome);
    if (outcome == Outcome::kError) result = make_error(ErrorCode::kIo, "simulated disk error");
    if (outcome != Outcome::kInterrupted) promise.set_value(std::move(result));
  };
  node_.get_simulator().schedule_event(
      random_.draw_duration(options_.latency) + schedule_transfer(byte_count),
      [this, id] { complete_operation(id); });
  return promise.get_future();
}

Duration SimulatedDisk::schedule_transfer(uint64_t byte_count) {
  if (options_.bytes_per_second == 0 || byte_count == 0) return 0ns;
  const SimulatedTime now = node_.get_simulator().get_time();
  transfer_end_time_ =
      std::max(transfer_end_time_, now) + Duration(1s) * static_cast<int64_t>(byte_count) /
                                              static_cast<int64_t>(options_.bytes_per_second);
  return transfer_end_time_ - now;
}

class SimulatedDisk::SimulatedFile : public DiskFile {
 public:
  SimulatedFile(SimulatedDisk& disk, ImagePointer image) : disk_(disk), image_(std::move(image)) {}

  Future<Status> write(uint64_t offset, BufferList buffers) override {
    LEASEFS_CHECK(offset % kBlockSize == 0);
    buffers = align_buffers(buffers);
    const uint64_t byte_count = get_total_size(buffers);
    return disk_.start_operation<void>(
        [file = *this, offset, buffers = std::move(buffers)](Outcome outcome) {
          return file.write_blocks(offset, buffers, outcome != Outcome::kSuccess);
        },
        byte_count);
  }

  Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
    return disk_.start_operation<Buffer>(
        [file = *this, offset, length](Outcome) -> Result<Buffer> {
          const auto& bad_offset = file.disk_.options_.unreadable_offset;
          if (bad_offset && offset <= *bad_offset && *bad_offset < offset + length) {
            return make_error(ErrorCode::kIo, "simulated bad sector at offset {}", *bad_offset);
          }
          return file.image_->read_range(offset, length);
        },
        length);
  }

  Future<Status> prefetch(uint64_t /*offset*/, size_t length) override {
    disk_.prefetched_bytes_ += length;
    return disk_.start_operation<void>([](Outcome) { return Status(); });
  }

  Future<Status> sync() override {
    return disk_.start_operation<void>(
        [file = *this, change_count = image_->get_change_count()](Outcome outcome) {
          // A failed sync marks dirty pages as clean; an interrupted one leaves them dirty.
          if (outcome == Outcome::kInterrupted) return Status();
          file.image_->sync_changes(change_count, file.disk_.random_,
                                    outcome == Outcome::kError ? 0.5 : 1);
          return Status();
        });
  }

  Future<Status> truncate(uint64_t size) override {
    return disk_.start_operation<void>([file = *this, size](Outcome) { return file.resize(size); });
  }

  Future<Status> allocate(uint64_t offset, uint64_t length) override {
    return disk_.start_operation<void>([file = *this, end = offset + length](Outcome) {
      return file.resize(std::max(end, file.image_->get_size()));
    });
  }

 private:
  [[nodiscard]] Status write_blocks(uint64_t offset, const BufferList& buffers,
                                    bool is_partial) const {
    RETURN_IF_ERROR(disk_.check_space(*image_, offset + get_total_size(buffers)));
    for (const Buffer& buffer : buffers) {
      for (size_t start = 0; start < buffer.size(); start += kBlockSize, offset += kBlockSize) {
        if (is_partial && disk_.random_.draw_boolean()) continue;
        image_->write_block(offset, buffer.get_view().substr(start, kBlockSize));
      }
    }
    return {};
  }

  [[nodiscard]] Status resize(uint64_t size) const {
    RETURN_IF_ERROR(disk_.check_space(*image_, size));
    image_->set_size(size);
    return {};
  }

  SimulatedDisk& disk_;
  ImagePointer image_;
};

SimulatedDisk::SimulatedDisk(Node& node, DiskOptions options)
    : node_(node), random_(node.get_simulator().get_random()), options_(options) {}

void SimulatedDisk::set_hanging(bool is_hanging) {
  is_hanging_ = is_hanging;
  for (uint64_t id : std::exchange(hanging_ids_, {})) complete_operation(id);
}

void SimulatedDisk::kill_process() {
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    if (random_.draw_boolean()) operation(Outcome::kInterrupted);
  }
}

void SimulatedDisk::lose_power() {
  kill_process();
  const double keep_probability = random_.draw_value({0.0, 0.5, 0.9});
  sync_directory_changes(synced_change_count_ + unsynced_changes_.size(), keep_probability);
  directory_ = durable_directory_;
  for (auto& [name, image] : directory_) image->lose_power(random_, keep_probability);
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  operations_.clear();
  unsynced_changes_.clear();
  directory_.clear();
  for (const auto& [name, image] : snapshot) {
    directory_[name] = std::make_shared<FileImage>(image);
    directory_[name]->sync_changes(image.get_change_count(), random_);
  }
  durable_directory_ = directory_;
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, image] : directory_) snapshot[name] = *image;
  return snapshot;
}

uint64_t SimulatedDisk::get_used_bytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [name, image] : directory_) used_bytes += image->get_size();
  return used_bytes;
}

void SimulatedDisk::flip_bit(const std::string& name, uint64_t offset, int bit_index) {
  directory_.at(name)->flip_bit(offset, bit_index);
  flipped_file_names_.push_back(name);
}

uint64_t SimulatedDisk::count_flipped_bits(std::string_view name) const {
  return static_cast<uint64_t>(std::ranges::count(flipped_file_names_, name));
}

std::optional<std::string> SimulatedDisk::flip_random_bit() {
  constexpr int kAttemptCount = 1000;
  for (int attempt = 0; attempt < kAttemptCount && !directory_.empty(); ++attempt) {
    const auto& [name, image] = random_.draw_element(directory_);
    const std::vector<uint64_t> block_offsets = image->list_block_offsets();
    if (block_offsets.empty()) continue;
    uint64_t offset = random_.draw_element(block_offsets);
    offset += random_.draw_integer(0, kBlockSize - 1);
    const Buffer byte = image->read_range(offset, 1);
    if (byte.empty() || *byte.data() == 0) continue;
    flip_bit(name, offset, static_cast<int>(random_.draw_integer(0, 7)));
    return name;
  }
  return std::nullopt;
}

Future<Result<OpenedFile>> SimulatedDisk::open_file(std::string name, OpenMode mode) {
  return start_operation<OpenedFile>([=, this](Outcome) -> Result<OpenedFile> {
    if (!directory_.contains(name)) {
      if (mode != OpenMode::kCreateIfMissing) return make_not_found_error(name);
      change_directory({"", name, std::make_shared<FileImage>()});
    }
    const ImagePointer& image = directory_[name];
    return OpenedFile{std::make_shared<SimulatedFile>(*this, image), image->get_size()};
  });
}

Future<Status> SimulatedDisk::remove_file(std::string name) {
  return rename_file(std::move(name), "");
}

Future<Status> SimulatedDisk::rename_file(std::string old_name, std::string new_name) {
  return start_operation<void>([=, this](Outcome) -> Status {
    if (!directory_.contains(old_name)) return make_not_found_error(old_name);
    change_directory({old_name, new_name, directory_[old_name]});
    return {};
  });
}

Future<Status> SimulatedDisk::sync_directory() {
  const uint64_t change_count = synced_change_count_ + unsynced_changes_.size();
  return start_operation<void>([this, change_count](Outcome outcome) {
    if (outcome == Outcome::kSuccess) sync_directory_changes(change_count, 1);
    return Status();
  });
}

Future<Result<std::vector<DiskEntry>>> SimulatedDisk::list_files() {
  return start_operation<std::vector<DiskEntry>>([this](Outcome) {
    std::vector<DiskEntry> entries;
    entries.reserve(directory_.size());
    for (const auto& [name, image] : directory_) entries.push_back({name, image->get_size()});
    return entries;
  });
}

Future<Result<DiskSpace>> SimulatedDisk::get_space() {
  return start_operation<DiskSpace>(
      [this](Outcome) { return DiskSpace{options_.capacity_bytes, get_free_bytes()}; });
}

void SimulatedDisk::complete_operation(uint64_t id) {
  if (is_hanging_) return hanging_ids_.push_back(id);
  auto entry = operations_.extract(id);
  if (entry.empty()) return;
  entry.mapped()(random_.draw_boolean(options_.error_probability) ? Outcome::kError
                                                                  : Outcome::kSuccess);
}

void SimulatedDisk::change_directory(DirectoryChange change) {
  change.apply_to(directory_);
  unsynced_changes_.push_back(std::move(change));
}

void SimulatedDisk::sync_directory_changes(uint64_t change_count, double probability) {
  for (; synced_change_count_ < change_count; ++synced_change_count_) {
    if (random_.draw_boolean(probability)) unsynced_changes_.front().apply_to(durable_directory_);
    unsynced_changes_.pop_front();
  }
}

uint64_t SimulatedDisk::get_free_bytes() const {
  return options_.capacity_bytes - std::min(options_.capacity_bytes, get_used_bytes());
}

Status SimulatedDisk::check_space(const FileImage& image, uint64_t size) const {
  if (size <= image.get_size() || size - image.get_size() <= get_free_bytes()) return {};
  return make_error(ErrorCode::kNoSpace, "no space left on the simulated disk");
}

void SimulatedDisk::DirectoryChange::apply_to(Directory& directory) const {
  // A file has one name, also when an earlier rename was lost.
  std::erase_if(directory, [&](const auto& entry) { return entry.second == image; });
  if (!new_name.empty()) directory[new_name] = image;
}

}  // namespace leasefs::simulation
