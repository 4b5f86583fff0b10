#include "fuse/names/node_table.h"

#include <sys/stat.h>

namespace leasefs::fuse {

NodeId NodeTable::add_reference(pid_t thread_id, const Name& name,
                                const pb::Attributes& attributes) {
  NodeId node_id = attributes.file_id();
  if (S_ISREG(attributes.mode())) return node_id;
  const MutexLock lock(mutex_);
  if (S_ISDIR(attributes.mode())) node_id = select_directory_node(thread_id, name, node_id);
  Node& node = nodes_[node_id];
  ++node.reference_count;
  node.attributes = attributes;
  return node_id;
}

NodeId NodeTable::select_directory_node(pid_t thread_id, const Name& name, uint64_t file_id) {
  const bool is_retrying = retrying_thread_id_ == thread_id;
  if (is_retrying) retrying_thread_id_.reset();
  const auto alias = aliases_.find(file_id);
  NodeId node_id = alias == aliases_.end() ? file_id : alias->second;
  Node& node = nodes_[node_id];
  if (node.reference_count > 0 && node.name.parent_id != name.parent_id) {
    const std::optional<SystemCall> call = read_system_call(thread_id);
    const auto previous = node.moving_threads.find(thread_id);
    const bool is_repeated =
        node.new_name == name && previous != node.moving_threads.end() && previous->second == call;
    // The kernel cannot move a directory below itself, and does not repeat the call after ELOOP.
    if (!is_retrying && !is_repeated && !is_cached_ancestor(node_id, name.parent_id)) {
      if (node.moving_threads.empty()) ++moving_node_count_;
      if (std::exchange(node.new_name, name) != name) node.moving_threads.clear();
      node.moving_threads[thread_id] = call;
      return node_id;
    }
    retrying_thread_id_ = thread_id;
    // If every alias is in use, this ends at the same node, and the call fails with ESTALE.
    const NodeId first_id = node_id;
    do {
      node_id += uint64_t{1} << kAliasShift;
    } while (node_id != first_id && nodes_.contains(node_id));
    aliases_[file_id] = node_id;
  }
  set_name(node_id, name);
  return node_id;
}

bool NodeTable::is_cached_ancestor(NodeId ancestor_id, NodeId node_id) const {
  // Outdated names can form a cycle.
  for (size_t depth = 0; depth <= nodes_.size() && node_id != ancestor_id; ++depth) {
    const auto position = nodes_.find(node_id);
    if (position == nodes_.end()) break;
    node_id = position->second.name.parent_id;
  }
  return node_id == ancestor_id;
}

void NodeTable::set_name(NodeId node_id, Name name) {
  Node& node = nodes_[node_id];
  if (!std::exchange(node.moving_threads, {}).empty()) --moving_node_count_;
  const auto position = directories_.find(node.name);
  if (position != directories_.end() && position->second == node_id) directories_.erase(position);
  if (name.parent_id != 0) directories_[name] = node_id;
  node.name = std::move(name);
}

void NodeTable::remove_references(NodeId node_id, uint64_t count) {
  const MutexLock lock(mutex_);
  const auto position = nodes_.find(node_id);
  if (position == nodes_.end()) return;
  uint64_t& reference_count = position->second.reference_count;
  reference_count -= std::min(count, reference_count);
  if (reference_count > 0) return;
  set_name(node_id, {});
  nodes_.erase(node_id);
  const auto alias = aliases_.find(get_file_id(node_id));
  if (alias != aliases_.end() && alias->second == node_id) aliases_.erase(alias);
}

void NodeTable::observe_request(pid_t thread_id, NodeId node_id) {
  if (moving_node_count_ == 0) return;
  const MutexLock lock(mutex_);
  const auto position = nodes_.find(node_id);
  if (position != nodes_.end() && position->second.moving_threads.contains(thread_id)) {
    set_name(node_id, position->second.new_name);
  }
}

void NodeTable::apply_rename(const Name& source, const Name& target) {
  const MutexLock lock(mutex_);
  retrying_thread_id_.reset();
  const auto position = directories_.find(source);
  if (position != directories_.end()) set_name(position->second, target);
}

std::optional<size_t> NodeTable::count_names_to(NodeId node_id, uint64_t base_id,
                                                std::span<const std::string> names) {
  const MutexLock lock(mutex_);
  std::vector<std::string_view> reversed_names;
  while (get_file_id(node_id) != base_id) {
    const auto position = nodes_.find(node_id);
    if (position == nodes_.end() || reversed_names.size() == names.size()) return std::nullopt;
    reversed_names.push_back(position->second.name.text);
    node_id = position->second.name.parent_id;
  }
  if (!std::equal(reversed_names.rbegin(), reversed_names.rend(), names.begin()))
    return std::nullopt;
  return reversed_names.size();
}

void NodeTable::update_attributes(NodeId node_id, const pb::Attributes& attributes) {
  if (S_ISREG(attributes.mode())) return;
  const MutexLock lock(mutex_);
  const auto position = nodes_.find(node_id);
  if (position != nodes_.end()) position->second.attributes = attributes;
}

std::optional<pb::Attributes> NodeTable::get_last_attributes(NodeId node_id) {
  const MutexLock lock(mutex_);
  const auto position = nodes_.find(node_id);
  if (position == nodes_.end()) return std::nullopt;
  return position->second.attributes;
}

}  // namespace leasefs::fuse
