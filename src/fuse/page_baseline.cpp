#include "fuse/page_baseline.h"

#include <fcntl.h>

#include <algorithm>
#include <filesystem>

#include "common/combining_lock.h"

namespace leasefs::fuse {

Status PageBaseline::store_pages(uint64_t offset, std::string_view pages) {
  ASSIGN_OR_RETURN(const int storage, open_storage());
  while (!pages.empty()) {
    const ssize_t byte_count = pwrite(storage, pages.data(), pages.size(), offset);
    if (byte_count < 0) return make_system_error(errno, "write a copy of mapped pages to TMPDIR");
    pages.remove_prefix(byte_count);
    offset += byte_count;
  }
  return {};
}

Result<std::vector<client::WritePiece>> PageBaseline::find_changes(uint64_t offset,
                                                                   std::string_view pages) {
  ASSIGN_OR_RETURN(const int storage, open_storage());
  std::string clean_pages(pages.size(), '\0');
  if (pread(storage, clean_pages.data(), clean_pages.size(), offset) < 0) {
    return make_system_error(errno, "read a copy of mapped pages from TMPDIR");
  }
  std::vector<client::WritePiece> changes;
  for (size_t index = 0; index < pages.size(); ++index) {
    const size_t start = index;
    while (index < pages.size() && pages[index] != clean_pages[index]) ++index;
    if (index > start) changes.push_back({offset + start, pages.substr(start, index - start)});
  }
  return changes;
}

Result<int> PageBaseline::open_storage() {
  announce_blocking();  // The callers go on to read or write the file.
  const std::scoped_lock lock(mutex_);
  if (!storage_) {
    std::error_code ignored_error;
    const std::filesystem::path directory = std::filesystem::temp_directory_path(ignored_error);
    ASSIGN_OR_RETURN(auto file, system::FileDescriptor::open_file(directory, O_TMPFILE | O_RDWR));
    storage_.emplace(std::move(file));
  }
  return storage_->get_number();
}

}  // namespace leasefs::fuse
