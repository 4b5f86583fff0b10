#include "admin/tree_walk.h"

#include <sys/stat.h>

namespace leasefs::admin {
namespace {

class TreeWalk {
 public:
  TreeWalk(BlockingSession& session, const TreeVisitor& visit,
           const ListingErrorHandler& handle_listing_error)
      : session_(session), visit_(visit), handle_listing_error_(handle_listing_error) {}

  Status visit_tree(const ClusterPath& root) {
    ASSIGN_OR_RETURN(const auto attributes, session_.get_attributes(root));
    RETURN_IF_ERROR(enter_entry(root, attributes));
    while (!directories_.empty()) {
      Directory& directory = directories_.back();
      text_.resize(directory.text_length);
      if (directory.next_index == directory.entries.size()) {
        RETURN_IF_ERROR(
            visit_({text_, directory.location}, directory.attributes, directories_.size() - 1));
        directories_.pop_back();
        continue;
      }
      const pb::DirectoryEntry& entry = directory.entries[directory.next_index++];
      const ClusterPath path = make_entry_path(text_, directory.attributes, entry.name());
      // The listing can be old, and the directory with the listed id outside the tree by now.
      const Result<pb::Attributes> current =
          S_ISDIR(entry.attributes().mode()) ? session_.get_attributes(path) : entry.attributes();
      RETURN_IF_ERROR(current ? enter_entry(path, *current) : handle_error(path, current.error()));
    }
    return {};
  }

 private:
  struct Directory {
    pb::Location location;
    pb::Attributes attributes;
    std::vector<pb::DirectoryEntry> entries;
    size_t text_length = 0;  // Of its path, which is a prefix of `text_`.
    size_t next_index = 0;
  };

  Status enter_entry(const ClusterPath& path, const pb::Attributes& attributes) {
    if (!S_ISDIR(attributes.mode())) return visit_(path, attributes, directories_.size());
    auto entries =
        session_.list_directory({path.text, make_entry_path("", attributes, "").location});
    if (!entries) return handle_error(path, entries.error());
    text_ = path.text;
    directories_.push_back({path.location, attributes, std::move(*entries), text_.size()});
    return {};
  }

  Status handle_error(const ClusterPath& path, const Error& error) {
    const Status status = tl::unexpected(error);
    if (is_file_gone(status)) return {};
    return handle_listing_error_ ? handle_listing_error_(path.text, error) : status;
  }

  BlockingSession& session_;
  const TreeVisitor& visit_;
  const ListingErrorHandler& handle_listing_error_;
  std::vector<Directory> directories_;  // From the root of the walk to the current one.
  std::string text_;
};

}  // namespace

Status walk_tree(BlockingSession& session, const ClusterPath& root, const TreeVisitor& visit,
                 const ListingErrorHandler& handle_listing_error) {
  return TreeWalk(session, visit, handle_listing_error).visit_tree(root);
}

}  // namespace leasefs::admin
