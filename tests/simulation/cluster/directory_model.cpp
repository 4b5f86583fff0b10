#include "simulation/cluster/directory_model.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

namespace leasefs::simulation {
namespace {

std::optional<ErrorCode> select_error(bool condition, ErrorCode code) {
  return condition ? std::optional(code) : std::nullopt;
}

}  // namespace

template <typename Reply>
Status DirectoryModel::check_result(const char* call, const Result<Reply>& result,
                                    std::optional<ErrorCode> expected_error) {
  if (!result && !has_error(result, ErrorCode::kExists) &&
      !has_error(result, ErrorCode::kNotFound)) {
    return tl::unexpected(result.error());
  }
  report_.increment_counter("namespace calls checked");
  if (expected_error ? !has_error(result, *expected_error) : !result) {
    report_.add_violation("P5: {} in {} with entries {} returned: {}", call, path_, entries_,
                          result ? "success" : result.error().message);
  }
  return {};
}

Task<Status> DirectoryModel::create_directory() {
  pb::MakeNode::Request request;
  *request.mutable_location() = client::make_location(path_);
  request.set_mode(S_IFDIR | 0755);
  co_return check_result("mkdir", co_await session_.call(request), std::nullopt);
}

Task<Status> DirectoryModel::run_random_call() {
  const uint64_t index = random_.draw_integer(0, 3);
  const std::string name = std::to_string(index);
  const std::string other_name = std::to_string((index + random_.draw_integer(1, 3)) % 4);
  switch (random_.draw_integer(0, 4)) {
    case 0:
      return create_entry(name);
    case 1:
      return remove_entry(name);
    case 2:
      return link_entry(name, other_name);
    case 3:
      return rename_entry(name, other_name);
    default:
      return list_entries();
  }
}

pb::Location DirectoryModel::make_location(const std::string& name) const {
  pb::Location location;
  location.set_path(path_ + "/" + name);
  return location;
}

Task<Status> DirectoryModel::create_entry(std::string name) {
  pb::MakeNode::Request request;
  *request.mutable_location() = make_location(name);
  request.set_mode(S_IFREG | 0644);
  const auto result = co_await session_.call(request);
  const Status status =
      check_result("create", result, select_error(entries_.contains(name), ErrorCode::kExists));
  if (result) entries_[name] = result->attributes().file_id();
  co_return status;
}

Task<Status> DirectoryModel::remove_entry(std::string name) {
  pb::Remove::Request request;
  *request.mutable_location() = make_location(name);
  const Status status = check_result("remove", co_await session_.call(request),
                                     select_error(!entries_.contains(name), ErrorCode::kNotFound));
  entries_.erase(name);
  co_return status;
}

std::optional<ErrorCode> DirectoryModel::predict_link_error(const std::string& source,
                                                            const std::string& target) const {
  if (!entries_.contains(source)) return ErrorCode::kNotFound;
  return select_error(entries_.contains(target), ErrorCode::kExists);
}

Task<Status> DirectoryModel::link_entry(std::string source, std::string target) {
  pb::Link::Request request;
  *request.mutable_source() = make_location(source);
  *request.mutable_target() = make_location(target);
  const auto result = co_await session_.call(request);
  const Status status = check_result("link", result, predict_link_error(source, target));
  if (result) entries_[target] = entries_[source];
  co_return status;
}

Task<Status> DirectoryModel::rename_entry(std::string source, std::string target) {
  pb::Rename::Request request;
  *request.mutable_source() = make_location(source);
  *request.mutable_target() = make_location(target);
  const auto result = co_await session_.call(request);
  const Status status = check_result(
      "rename", result, select_error(!entries_.contains(source), ErrorCode::kNotFound));
  // Renaming a file to another of its own links has no effect.
  if (result && std::exchange(entries_[target], entries_[source]) != entries_[source]) {
    entries_.erase(source);
  }
  co_return status;
}

Task<Status> DirectoryModel::list_entries() {
  pb::ReadDirectory::Request request;
  *request.mutable_location() = client::make_location(path_);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session_.call(request));
  std::map<std::string, FileId> listed;
  for (const auto& entry : reply.entries()) listed[entry.name()] = entry.attributes().file_id();
  if (listed != entries_) {
    report_.add_violation("P5: {} has the entries {}, expected {}", path_, listed, entries_);
  }
  co_return {};
}

}  // namespace leasefs::simulation
