#include "admin/cluster_path.h"

#include <fmt/core.h>

#include <filesystem>

namespace leasefs::admin {

ClusterPath make_cluster_path(const std::string& path, bool follow_symlink) {
  ClusterPath result{.text = path};
  result.location.set_path(path);
  result.location.set_follow_symlink(follow_symlink);
  return result;
}

ClusterPath make_entry_path(std::string_view directory_text, const pb::Attributes& attributes,
                            const std::string& name) {
  ClusterPath result{.text = join_path(directory_text, name)};
  result.location.set_base_id(attributes.file_id());
  result.location.set_access_proof(attributes.access_proof());
  result.location.set_path(name);
  return result;
}

std::string join_path(std::string_view directory, std::string_view name) {
  if (directory.ends_with('/')) directory.remove_suffix(1);
  return fmt::format("{}/{}", directory, name);
}

std::string strip_trailing_slashes(std::string path) {
  while (path.size() > 1 && path.ends_with('/')) path.pop_back();
  return path;
}

std::string get_last_component(const std::string& path) {
  return std::filesystem::path(strip_trailing_slashes(path)).filename();
}

}  // namespace leasefs::admin
