#include "admin/blocking_session.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace leasefs::admin {
namespace {

pb::Location make_entry_location(std::string_view path) {
  pb::Location location = client::make_location(path);
  location.set_follow_symlink(false);
  return location;
}

Status visit_subtree(BlockingSession& session, const std::string& path,
                     const pb::Attributes& attributes, const TreeVisitor& visit) {
  if (S_ISDIR(attributes.mode())) {
    auto listing = session.list_directory(path);
    if (has_error(listing, ErrorCode::kNotFound)) return {};
    ASSIGN_OR_RETURN(const auto entries, std::move(listing));
    for (const pb::DirectoryEntry& entry : entries) {
      RETURN_IF_ERROR(
          visit_subtree(session, join_path(path, entry.name()), entry.attributes(), visit));
    }
  }
  return visit(path, attributes);
}

}  // namespace

pb::Attributes BlockingFile::get_attributes() const {
  pb::Attributes attributes;
  context_.get_runtime().run_locked([&] { attributes = file_->get_attributes(); });
  return attributes;
}

std::string BlockingFile::get_ticket() const {
  std::string ticket;
  context_.get_runtime().run_locked([&] { ticket = file_->get_ticket(); });
  return ticket;
}

Result<std::unique_ptr<BlockingSession>> BlockingSession::connect(client::Context& context,
                                                                  bool share_connections) {
  ASSIGN_OR_RETURN(auto session, context.connect_session(share_connections));
  return std::make_unique<BlockingSession>(context, std::move(session));
}

BlockingSession::~BlockingSession() {
  if (Status status = context_.run_task(session_->disconnect()); !status) {
    spdlog::warn("disconnect failed, so the lease will expire: {}", status.error().message);
  }
  context_.release(session_);
}

Result<std::unique_ptr<BlockingFile>> BlockingSession::open_file(const std::string& path,
                                                                 pb::Open::Request request,
                                                                 client::OpenOptions options) {
  *request.mutable_location() = client::make_location(path);
  ASSIGN_OR_RETURN(
      auto file,
      add_error_subject(path, context_.run_task(session_->open(std::move(request), options))));
  return std::make_unique<BlockingFile>(context_, std::move(file), path);
}

Result<pb::Attributes> BlockingSession::get_attributes(const std::string& path,
                                                       bool follow_symlink) {
  pb::Stat::Request request;
  *request.mutable_location() =
      follow_symlink ? client::make_location(path) : make_entry_location(path);
  ASSIGN_OR_RETURN(const auto reply, call(path, request));
  return reply.attributes();
}

Result<std::vector<pb::DirectoryEntry>> BlockingSession::list_directory(const std::string& path) {
  pb::ReadDirectory::Request request;
  *request.mutable_location() = client::make_location(path);
  std::vector<pb::DirectoryEntry> entries;
  while (true) {
    ASSIGN_OR_RETURN(const auto page, call(path, request));
    entries.insert(entries.end(), page.entries().begin(), page.entries().end());
    if (!page.has_more() || page.entries().empty()) return entries;
    request.set_start_after(entries.back().name());
  }
}

Status BlockingSession::make_directory(const std::string& path, uint32_t mode,
                                       const pb::StripingOptions& striping) {
  pb::MakeNode::Request request;
  *request.mutable_location() = make_entry_location(path);
  request.set_mode(S_IFDIR | mode);
  *request.mutable_striping() = striping;
  RETURN_IF_ERROR(call(path, request));
  return {};
}

Status BlockingSession::remove_entry(const std::string& path, bool is_directory) {
  pb::Remove::Request request;
  *request.mutable_location() = make_entry_location(path);
  request.set_is_directory(is_directory);
  RETURN_IF_ERROR(call(path, request));
  return {};
}

Status BlockingSession::rename_entry(const std::string& source, const std::string& target,
                                     bool no_replace) {
  pb::Rename::Request request;
  *request.mutable_source() = make_entry_location(source);
  *request.mutable_target() = make_entry_location(target);
  request.set_no_replace(no_replace);
  RETURN_IF_ERROR(call(fmt::format("rename {} to {}", source, target), request));
  return {};
}

Result<std::string> BlockingSession::get_extended_attribute(const std::string& path,
                                                            const std::string& name) {
  pb::GetExtendedAttributes::Request request;
  *request.mutable_location() = client::make_location(path);
  request.set_name(name);
  ASSIGN_OR_RETURN(const auto reply, call(path, request));
  return reply.value();
}

Status BlockingSession::set_extended_attribute(const std::string& path, const std::string& name,
                                               const std::string& value) {
  pb::SetExtendedAttribute::Request request;
  *request.mutable_location() = client::make_location(path);
  request.set_name(name);
  request.set_value(value);
  RETURN_IF_ERROR(call(path, request));
  return {};
}

std::string join_path(std::string_view directory, std::string_view name) {
  if (directory.ends_with('/')) directory.remove_suffix(1);
  return fmt::format("{}/{}", directory, name);
}

Status walk_tree(BlockingSession& session, const std::string& path, const TreeVisitor& visit) {
  ASSIGN_OR_RETURN(const auto attributes, session.get_attributes(path, /*follow_symlink=*/false));
  return visit_subtree(session, path, attributes, visit);
}

}  // namespace leasefs::admin
