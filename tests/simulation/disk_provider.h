// Simulated disks as the data directories of a server. Their paths are "/disk0", "/disk1" and so
// on.
#pragma once

#include <deque>

#include "data/disk/disk_provider.h"
#include "simulation/disk.h"

namespace leasefs::simulation {

class SimulatedDiskProvider final : public data::DiskProvider {
 public:
  SimulatedDiskProvider(Node& node, size_t disk_count) : node_(node) {
    while (slots_.size() < disk_count) add_disk();
  }

  void add_disk() { slots_.emplace_back(node_, fmt::format("/disk{}", slots_.size())); }
  [[nodiscard]] size_t get_disk_count() const { return slots_.size(); }
  SimulatedDisk& get_disk(size_t index) { return slots_.at(index).disk; }
  [[nodiscard]] bool is_open(size_t index) const { return !slots_.at(index).handle.expired(); }
  // The directory of a disk that is not mounted is empty and lies on the root file system.
  void set_mounted(size_t index, bool is_mounted) { slots_.at(index).is_mounted = is_mounted; }
  [[nodiscard]] std::vector<std::string> list_paths() const {
    std::vector<std::string> paths;
    paths.reserve(slots_.size());
    for (const Slot& slot : slots_) paths.push_back(slot.path);
    return paths;
  }

  Future<data::MountIds> read_mount_ids() override {
    const Promise<data::MountIds> promise(node_);
    promise.set_value({});
    return promise.get_future();
  }

  Future<Result<data::DirectoryLocation>> locate_directory(std::string path) override {
    const Slot& slot = *std::ranges::find(slots_, path, &Slot::path);
    return make_future<data::DirectoryLocation>(data::DirectoryLocation{
        path, slot.is_mounted ? 1U : 0U, slot.is_mounted && slot.disk.has_file("identity")});
  }

  Future<Result<std::shared_ptr<Disk>>> open_disk(std::string path) override {
    using Handle = std::shared_ptr<Disk>;
    Slot& slot = *std::ranges::find(slots_, path, &Slot::path);
    if (!slot.is_mounted) {
      return make_future<Handle>(make_error(ErrorCode::kIo, "the root file system is read-only"));
    }
    if (!slot.handle.expired() || slot.disk.has_operations()) {
      return make_future<Handle>(make_error(ErrorCode::kExists, "{} is in use", path));
    }
    Handle handle(&slot.disk, [](Disk*) {});
    slot.handle = handle;
    return make_future<Handle>(std::move(handle));
  }

 private:
  struct Slot {
    Slot(Node& node, std::string directory) : disk(node), path(std::move(directory)) {}

    SimulatedDisk disk;
    std::string path;
    std::weak_ptr<Disk> handle;
    bool is_mounted = true;
  };

  template <typename T>
  Future<Result<T>> make_future(Result<T> value) {
    const Promise<Result<T>> promise(node_);
    promise.set_value(std::move(value));
    return promise.get_future();
  }

  Node& node_;
  std::deque<Slot> slots_;
};

}  // namespace leasefs::simulation
