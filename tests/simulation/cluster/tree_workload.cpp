#include "simulation/cluster/tree_workload.h"

#include <sys/stat.h>

namespace leasefs::simulation {
namespace {

constexpr DurationRange kChangeInterval{0s, 3s};
constexpr size_t kInitialChangeCount = 6;
constexpr size_t kMaxContentSize = 32;
constexpr const char* kAbsent = "absent";

// A path with one character names a directory, and one such as "a/0" a file.
bool is_directory_path(const std::string& path) {
  return path.size() <= 1;
}

std::string get_parent_path(const std::string& path) {
  return is_directory_path(path) ? "" : path.substr(0, 1);
}

pb::Location locate_path(const std::string& root, const std::string& path) {
  pb::Location location;
  location.set_path(path.empty() ? root : root + "/" + path);
  return location;
}

std::string describe_inode(uint32_t mode, uint64_t size, size_t link_count) {
  return fmt::format("mode {:o}, size {}, {} links", mode, size, link_count);
}

std::string describe_attributes(const pb::Attributes& attributes) {
  return describe_inode(attributes.mode(), attributes.size(), attributes.link_count());
}

}  // namespace

std::string TreeWorkload::Version::describe_path(const std::string& path) const {
  const auto name = names.find(path);
  if (name == names.end()) return kAbsent;
  size_t link_count = is_directory_path(path) ? 2 : 1;
  if (path.empty()) link_count += names.count("a") + names.count("b");
  const Inode& inode = inodes[name->second];
  return describe_inode(inode.mode, inode.content.size(), link_count);
}

std::string TreeWorkload::Version::describe_listing(const std::string& path) const {
  std::string text;
  for (const auto& [name, index] : names) {
    if (!name.empty() && get_parent_path(name) == path) text += name.back();
  }
  return text;
}

Task<> TreeWorkload::run_changes(Node& node, client::Session& session) {
  while (!is_stopping_) {
    const auto tree = std::make_shared<Tree>(Tree{fmt::format("tree{}", tree_count_++), {{}}});
    Status status = co_await change_tree(*tree, session, "");
    if (status) trees_.push_back(tree);
    for (size_t count = 0; status && !is_stopping_; ++count) {
      if (count >= kInitialChangeCount)
        co_await sleep_for(node, random_.draw_duration(kChangeInterval));
      status = co_await change_tree(*tree, session, draw_path());
    }
    check_outcome_(node, status);
    co_await sleep_for(node, kChangeInterval.max / 4);
  }
}

Task<> TreeWorkload::run_lookups(Node& node, client::Session& session) {
  while (!is_stopping_) {
    co_await sleep_for(node, random_.draw_duration({0s, random_.draw_boolean(0.03) ? 2s : 100ms}));
    if (trees_.empty()) continue;
    const std::shared_ptr<Tree> tree = random_.draw_element(trees_);
    check_outcome_(node, co_await check_path(node, *tree, session, draw_path()));
  }
}

Task<Status> TreeWorkload::remove_files(client::Session& session) {
  for (const auto& tree : trees_) {
    for (const char* path : {"a/0", "a/1", "b/0", "b/1"}) {
      pb::Remove::Request request;
      *request.mutable_location() = locate_path(tree->root, path);
      const auto reply = co_await session.call(request);
      if (!has_error(reply, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(reply);
    }
  }
  co_return Status();
}

Task<Status> TreeWorkload::change_tree(Tree& tree, client::Session& session, std::string path) {
  Version& version = tree.versions.emplace_back(Version(tree.versions.back()));
  if (!version.names.contains(get_parent_path(path))) path = get_parent_path(path);
  const uint64_t choice = random_.draw_integer(0, 3);
  if (!version.names.contains(path)) {
    CO_RETURN_IF_ERROR(co_await create_inode(tree, session, path));
  } else if (choice == 0 && !path.empty()) {
    CO_RETURN_IF_ERROR(co_await rename_inode(tree, session, path));
  } else if (choice == 1 && !path.empty() && version.describe_listing(path).empty()) {
    version.names.erase(path);
    pb::Remove::Request request;
    *request.mutable_location() = locate_path(tree.root, path);
    request.set_is_directory(is_directory_path(path));
    CO_RETURN_IF_ERROR(co_await session.call(request));
  } else if (choice == 2 && !is_directory_path(path)) {
    CO_RETURN_IF_ERROR(co_await write_file(tree, session, path));
  } else {
    uint32_t& mode = version.inodes[version.names.at(path)].mode;
    mode = (mode & ~S_IRWXO) | random_.draw_integer(0, S_IRWXO);
    pb::SetAttributes::Request request;
    *request.mutable_location() = locate_path(tree.root, path);
    request.set_mode(mode & ALLPERMS);
    CO_RETURN_IF_ERROR(co_await session.call(request));
  }
  tree.completed_index = tree.versions.size() - 1;
  co_return Status();
}

Task<Status> TreeWorkload::create_inode(Tree& tree, client::Session& session, std::string path) {
  Version& version = tree.versions.back();
  pb::MakeNode::Request request;
  *request.mutable_location() = locate_path(tree.root, path);
  request.set_mode((is_directory_path(path) ? S_IFDIR : S_IFREG) | 0755);
  version.names[path] = version.inodes.size();
  version.inodes.push_back({request.mode()});
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session.call(request));
  tree.inode_indexes[reply.attributes().file_id()] = version.names.at(path);
  co_return Status();
}

Task<Status> TreeWorkload::write_file(Tree& tree, client::Session& session, std::string path) {
  Version& version = tree.versions.back();
  std::string& content = version.inodes[version.names.at(path)].content;
  content.assign(std::min(content.size() + random_.draw_integer(1, 3), kMaxContentSize),
                 static_cast<char>('a' + tree.versions.size() % 26));
  pb::Open::Request request;
  *request.mutable_location() = locate_path(tree.root, path);
  request.set_write(true);
  CO_ASSIGN_OR_RETURN(const auto file, co_await session.open(request));
  const std::array pieces{client::WritePiece{0, content}};
  const Status status = co_await file->write(pieces);
  const Status close_status = co_await file->close();
  co_return status ? close_status : status;
}

Task<Status> TreeWorkload::rename_inode(Tree& tree, client::Session& session, std::string path) {
  auto& names = tree.versions.back().names;
  std::string target = path;
  target.front() = static_cast<char>('a' + 'b' - path.front());
  if (is_directory_path(path) == names.contains(target.substr(0, 1))) co_return Status();
  for (const auto& [name, index] : std::map(names)) {
    if (!name.starts_with(path)) continue;
    names.erase(name);
    names[target + name.substr(path.size())] = index;
  }
  pb::Rename::Request request;
  *request.mutable_source() = locate_path(tree.root, path);
  *request.mutable_target() = locate_path(tree.root, target);
  CO_RETURN_IF_ERROR(co_await session.call(request));
  co_return Status();
}

Task<Status> TreeWorkload::check_path(Node& node, const Tree& tree, client::Session& session,
                                      std::string path) {
  size_t first_index = tree.completed_index;
  const auto describe_path = [&](const Version& version) { return version.describe_path(path); };
  pb::StatPath::Request lookup;
  *lookup.mutable_location() = locate_path(tree.root, path);
  lookup.set_needs_leases(true);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await session.call(lookup));
  const pb::Attributes& attributes = *reply.steps().rbegin();
  // The reply leaves out a file that the same session is writing.
  if (!reply.is_missing() && S_ISDIR(attributes.mode()) != is_directory_path(path))
    co_return Status();
  if (attributes.open_transaction_count() > 0) co_return Status();
  check_result(tree, first_index, "lookup of " + path,
               reply.is_missing() ? kAbsent : describe_attributes(attributes), describe_path);
  if (reply.is_missing()) co_return Status();
  if (!is_directory_path(path))
    co_return co_await check_content(node, tree, session, attributes.file_id());

  const auto inode_index = tree.inode_indexes.find(attributes.file_id());
  if (inode_index == tree.inode_indexes.end()) co_return Status();
  first_index = tree.completed_index;
  pb::ReadDirectory::Request request;
  request.mutable_location()->set_base_id(attributes.file_id());
  request.set_needs_lease(true);
  const auto listing = co_await session.call(request);
  if (has_error(listing, ErrorCode::kStaleFile)) co_return Status();
  CO_RETURN_IF_ERROR(listing);
  std::string text;
  for (const pb::DirectoryEntry& entry : listing->entries()) text += entry.name();
  check_result(tree, first_index, "listing of " + path, text, [&](const Version& version) {
    for (const auto& [name, index] : version.names) {
      if (index == inode_index->second) return version.describe_listing(name);
    }
    return std::string(kAbsent);
  });
  co_return Status();
}

// The file stays readable if it is removed while it is open.
Task<Status> TreeWorkload::check_content(Node& node, const Tree& tree, client::Session& session,
                                         FileId file_id) {
  const auto inode_index = tree.inode_indexes.find(file_id);
  if (inode_index == tree.inode_indexes.end()) co_return Status();
  pb::Open::Request request;
  request.mutable_location()->set_base_id(file_id);
  request.set_read(true);
  const auto file = co_await session.open(request);
  if (has_error(file, ErrorCode::kStaleFile)) co_return Status();
  CO_RETURN_IF_ERROR(file);
  if (random_.draw_boolean(0.2)) co_await sleep_for(node, random_.draw_duration({0s, 1s}));
  const size_t first_index = tree.completed_index;
  std::string content(kMaxContentSize + 1, '?');
  const std::array pieces{client::ReadPiece{0, content}};
  const Result<uint64_t> byte_count = co_await (*file)->read(pieces);
  if (byte_count) {
    content.resize(*byte_count);
    check_result(
        tree, first_index, fmt::format("read of file {}", file_id), content,
        [&](const Version& version) { return version.inodes[inode_index->second].content; });
  }
  const Status close_status = co_await (*file)->close();
  CO_RETURN_IF_ERROR(byte_count);
  co_return close_status;
}

void TreeWorkload::check_result(const Tree& tree, size_t first_index, std::string_view call,
                                const std::string& result,
                                absl::FunctionRef<std::string(const Version&)> describe) {
  report_.increment_counter("calls on leased trees checked");
  for (const Version& version : std::span(tree.versions).subspan(first_index)) {
    if (describe(version) == result) return;
  }
  report_.add_violation("P3: the {} in {} returned \"{}\", expected \"{}\" or a later version",
                        call, tree.root, result, describe(tree.versions[first_index]));
}

std::string TreeWorkload::draw_path() {
  return random_.draw_value<const char*>({"", "a", "b", "a/0", "a/0", "a/1", "b/0", "b/1"});
}

}  // namespace leasefs::simulation
