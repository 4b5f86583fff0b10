// The local file to which `get` or `metadata backup` writes.
#pragma once

#include <memory>

#include "system/files.h"

namespace leasefs::admin {

// The path of standard input or output.
inline constexpr std::string_view kStandardStream = "-";

// Returns ".leasefs-RANDOM.tmp".
std::string make_temporary_name();
bool is_temporary_name(const std::string& name);

// Either a stream, which is a device, a pipe or a descriptor such as /dev/stdout, or a temporary
// file that replaces a regular file in commit(). The destructor removes a remaining temporary file.
class LocalDestination {
 public:
  // Follows symbolic links, and refuses a dangling one. A new file gets `mode` without the umask.
  static Result<std::unique_ptr<LocalDestination>> open(const std::string& path, mode_t mode);
  explicit LocalDestination(std::string path) : path_(std::move(path)) {}
  ~LocalDestination();

  [[nodiscard]] int get_descriptor() const { return file_->get_number(); }
  [[nodiscard]] bool is_stream() const { return temporary_name_.empty(); }
  // Writes at the offset of the descriptor.
  Status write_bytes(std::string_view bytes);
  // Gives a temporary file the permissions of the file that it will replace.
  Status inherit_permissions();
  // Closes the file. A temporary one is synced first.
  Status save_content();
  // Renames the temporary file, and syncs its directory.
  Status commit();

 private:
  Status open_file(mode_t mode);
  Status open_stream(int descriptor);
  Status open_process_descriptor();
  Status enter_parent(const std::filesystem::path& path);
  Status create_temporary_file(mode_t mode);
  [[nodiscard]] tl::unexpected<Error> make_errno_error(std::string_view operation) const;

  std::string path_;
  std::optional<system::FileDescriptor> directory_;
  std::string name_;  // In `directory_`, as is the next.
  std::string temporary_name_;
  std::optional<system::FileDescriptor> file_;
};

}  // namespace leasefs::admin
