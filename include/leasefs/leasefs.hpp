// A header-only C++17 wrapper of leasefs.h, which documents each operation. Failures throw
// leasefs::Exception.
#ifndef LEASEFS_LEASEFS_HPP_
#define LEASEFS_LEASEFS_HPP_

#include <leasefs/leasefs.h>

#include <exception>
#include <memory>
#include <stdexcept>
#include <string>
#include <system_error>
#include <utility>
#include <vector>

namespace leasefs {
inline namespace v1 {

class Exception : public std::runtime_error {
 public:
  Exception(int error_number, const char* message)
      : std::runtime_error(message), code_(error_number, std::generic_category()) {}

  [[nodiscard]] std::error_code get_code() const noexcept { return code_; }

 private:
  std::error_code code_;
};

namespace detail {

inline uint64_t check_result(int64_t result) {
  if (result < 0) throw Exception(static_cast<int>(-result), leasefs_get_error_message());
  return static_cast<uint64_t>(result);
}

}  // namespace detail

struct DirectoryEntry {
  std::string name;
  leasefs_attributes attributes;
};

// Keeps its client connected. Call close(): the destructor commits too, but cannot report failure.
class File {
 public:
  File() = default;
  File(File&& other) noexcept = default;
  File& operator=(File other) noexcept {
    client_.swap(other.client_);
    file_.swap(other.file_);
    return *this;
  }

  // Null once closed.
  [[nodiscard]] leasefs_file* get_handle() const noexcept { return file_.get(); }

  void write(const void* data, size_t size, uint64_t offset) {
    detail::check_result(leasefs_pwrite(get_handle(), data, size, offset));
  }
  void write(const std::vector<leasefs_write_piece>& pieces) {
    detail::check_result(leasefs_pwritev(get_handle(), pieces.data(), pieces.size()));
  }
  // Returns the offset of the data.
  uint64_t append(const void* data, size_t size) {
    uint64_t offset = 0;
    detail::check_result(leasefs_append(get_handle(), data, size, &offset));
    return offset;
  }
  [[nodiscard]] size_t read(void* data, size_t size, uint64_t offset) {
    return detail::check_result(leasefs_pread(get_handle(), data, size, offset));
  }
  [[nodiscard]] size_t read(const std::vector<leasefs_read_piece>& pieces) {
    return detail::check_result(leasefs_preadv(get_handle(), pieces.data(), pieces.size()));
  }

  void sync() { detail::check_result(leasefs_fsync(get_handle())); }
  void close() {
    const auto client = std::move(client_);
    detail::check_result(leasefs_close(file_.release()));
  }
  void truncate(uint64_t size) { detail::check_result(leasefs_ftruncate(get_handle(), size)); }
  void extend(uint64_t size) { detail::check_result(leasefs_extend_file(get_handle(), size)); }
  [[nodiscard]] leasefs_attributes get_attributes() const {
    leasefs_attributes attributes;
    detail::check_result(leasefs_fstat(get_handle(), &attributes));
    return attributes;
  }

  void acquire_layout(uint64_t offset, uint64_t length, int iomode) {
    detail::check_result(leasefs_acquire_layout(get_handle(), offset, length, iomode));
  }
  void return_layout(uint64_t offset, uint64_t length) {
    detail::check_result(leasefs_return_layout(get_handle(), offset, length));
  }
  void lock_range(uint64_t offset, uint64_t length, int type) {
    detail::check_result(leasefs_lock_range(get_handle(), offset, length, type));
  }
  // Returns false if another owner holds a conflicting lock.
  [[nodiscard]] bool try_lock_range(uint64_t offset, uint64_t length, int type) {
    const int result = leasefs_try_lock_range(get_handle(), offset, length, type);
    return result != -EAGAIN && detail::check_result(result) == 0;
  }
  void unlock_range(uint64_t offset, uint64_t length) {
    detail::check_result(leasefs_unlock_range(get_handle(), offset, length));
  }

 private:
  friend class Client;
  struct Closer {
    void operator()(leasefs_file* file) const noexcept { leasefs_close(file); }
  };

  std::shared_ptr<leasefs_client> client_;
  std::unique_ptr<leasefs_file, Closer> file_;
};

// Copies share one lease, which ends when the last copy and the last File are destroyed.
class Client {
 public:
  explicit Client(const std::string& config_path = {}) {
    leasefs_client* client = nullptr;
    detail::check_result(leasefs_connect(config_path.c_str(), &client));
    client_.reset(client, leasefs_disconnect);
  }

  [[nodiscard]] leasefs_client* get_handle() const noexcept { return client_.get(); }
  [[nodiscard]] uint64_t get_client_id() const { return leasefs_get_client_id(get_handle()); }

  [[nodiscard]] File open(const std::string& path, int flags, uint32_t mode = 0644,
                          const leasefs_open_options& options = {}) {
    leasefs_file* handle = nullptr;
    detail::check_result(leasefs_open(get_handle(), path.c_str(), flags, mode, &options, &handle));
    File file;
    file.client_ = client_;
    file.file_.reset(handle);
    return file;
  }

  [[nodiscard]] leasefs_attributes get_attributes(const std::string& path,
                                                  bool follow_symlink = true) const {
    leasefs_attributes attributes;
    detail::check_result(
        (follow_symlink ? leasefs_stat : leasefs_lstat)(get_handle(), path.c_str(), &attributes));
    return attributes;
  }
  bool is_incomplete(const std::string& path) {
    return detail::check_result(leasefs_is_incomplete(get_handle(), path.c_str())) != 0;
  }
  void accept_loss(const std::string& path) {
    detail::check_result(leasefs_accept_loss(get_handle(), path.c_str()));
  }
  void create_directory(const std::string& path, uint32_t mode = 0755) {
    detail::check_result(leasefs_mkdir(get_handle(), path.c_str(), mode));
  }
  void remove_directory(const std::string& path) {
    detail::check_result(leasefs_rmdir(get_handle(), path.c_str()));
  }
  void remove_file(const std::string& path) {
    detail::check_result(leasefs_unlink(get_handle(), path.c_str()));
  }
  void rename(const std::string& source_path, const std::string& target_path) {
    detail::check_result(leasefs_rename(get_handle(), source_path.c_str(), target_path.c_str()));
  }
  void create_link(const std::string& source_path, const std::string& target_path) {
    detail::check_result(leasefs_link(get_handle(), source_path.c_str(), target_path.c_str()));
  }
  void create_symlink(const std::string& contents, const std::string& path) {
    detail::check_result(leasefs_symlink(get_handle(), contents.c_str(), path.c_str()));
  }
  [[nodiscard]] std::string read_symlink(const std::string& path) const {
    std::string contents(LEASEFS_MAX_PATH_LENGTH + 1, '\0');
    contents.resize(detail::check_result(
        leasefs_readlink(get_handle(), path.c_str(), contents.data(), contents.size())));
    return contents;
  }
  void set_mode(const std::string& path, uint32_t mode) {
    detail::check_result(leasefs_chmod(get_handle(), path.c_str(), mode));
  }
  void truncate(const std::string& path, uint64_t size) {
    detail::check_result(leasefs_truncate(get_handle(), path.c_str(), size));
  }
  [[nodiscard]] leasefs_usage get_usage() const {
    leasefs_usage usage;
    detail::check_result(leasefs_get_usage(get_handle(), &usage));
    return usage;
  }

  [[nodiscard]] std::vector<DirectoryEntry> list_directory(const std::string& path) const {
    Listing listing;
    detail::check_result(leasefs_list_directory(get_handle(), path.c_str(), add_entry, &listing));
    if (listing.exception) std::rethrow_exception(listing.exception);
    return std::move(listing.entries);
  }

 private:
  struct Listing {
    std::vector<DirectoryEntry> entries;
    std::exception_ptr exception;  // Must not propagate through the C library.
  };

  static int add_entry(void* user_data, const char* name, const leasefs_attributes* attributes) {
    auto& listing = *static_cast<Listing*>(user_data);
    try {
      listing.entries.push_back({name, *attributes});
    } catch (...) {
      listing.exception = std::current_exception();
    }
    return listing.exception ? 1 : 0;
  }

  std::shared_ptr<leasefs_client> client_;
};

}  // namespace v1
}  // namespace leasefs

#endif  // LEASEFS_LEASEFS_HPP_
