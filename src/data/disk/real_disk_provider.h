// The DiskProvider of a real process.
#pragma once

#include <future>
#include <list>

#include "common/real_runtime.h"
#include "data/disk/disk_provider.h"

namespace leasefs::data {

// Must outlive its disks. Destroy it outside the runtime's callbacks: it waits for their
// operations.
class RealDiskProvider final : public DiskProvider {
 public:
  RealDiskProvider(RealRuntime& runtime, bool use_direct_writes)
      : runtime_(runtime), use_direct_writes_(use_direct_writes) {}
  ~RealDiskProvider() override;

  Future<MountIds> read_mount_ids() override;
  Future<Result<DirectoryLocation>> locate_directory(std::string path) override;
  Future<Result<std::shared_ptr<Disk>>> open_disk(std::string path) override;

  // Returns false if a disk is still being opened or closed after `timeout`. Call it outside the
  // runtime.
  bool wait_for_threads(Duration timeout);

 private:
  // Each call gets its own thread, because a call on a failed disk may never return.
  void start_thread(Callback work);
  template <typename Function, typename T = std::invoke_result_t<Function>>
  Future<T> run_blocking(Function function);

  RealRuntime& runtime_;
  bool use_direct_writes_;
  std::list<std::future<void>> threads_;  // Used under the runtime's lock.
};

}  // namespace leasefs::data
