#include "admin/blocking_session.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "protocol/listing.h"

namespace leasefs::admin {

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

Result<std::unique_ptr<BlockingFile>> BlockingSession::open_file(const ClusterPath& path,
                                                                 pb::Open::Request request,
                                                                 client::OpenOptions options) {
  *request.mutable_location() = path.location;
  ASSIGN_OR_RETURN(
      auto file,
      add_error_subject(path.text, context_.run_task(session_->open(std::move(request), options))));
  return std::make_unique<BlockingFile>(context_, std::move(file), path.text);
}

Result<pb::Attributes> BlockingSession::get_attributes(const ClusterPath& path,
                                                       bool checks_rewrite) {
  pb::Stat::Request request;
  request.set_checks_rewrite(checks_rewrite);
  *request.mutable_location() = path.location;
  ASSIGN_OR_RETURN(const auto reply, call(path.text, request));
  return reply.attributes();
}

Result<std::vector<pb::DirectoryEntry>> BlockingSession::list_directory(const ClusterPath& path) {
  pb::ReadDirectory::Request request;
  *request.mutable_location() = path.location;
  std::vector<pb::DirectoryEntry> entries;
  while (true) {
    ASSIGN_OR_RETURN(const auto page, call(path.text, request));
    RETURN_IF_ERROR(add_error_subject(path.text, check_entry_attributes(page)));
    entries.insert(entries.end(), page.entries().begin(), page.entries().end());
    if (!page.has_more() || page.entries().empty()) return entries;
    request.set_start_after(entries.back().name());
  }
}

Status BlockingSession::make_directory(const ClusterPath& path, uint32_t mode, uint32_t umask,
                                       const pb::StripingOptions& striping) {
  pb::MakeNode::Request request;
  *request.mutable_location() = path.location;
  request.set_mode(S_IFDIR | mode);
  request.set_umask(umask);
  *request.mutable_striping() = striping;
  RETURN_IF_ERROR(call(path.text, request));
  return {};
}

Status BlockingSession::remove_entry(const ClusterPath& path, bool is_directory,
                                     FileId expected_file_id) {
  pb::Remove::Request request;
  *request.mutable_location() = path.location;
  request.set_is_directory(is_directory);
  request.set_expected_file_id(expected_file_id);
  RETURN_IF_ERROR(call(path.text, request));
  return {};
}

Status BlockingSession::rename_entry(const ClusterPath& source, const ClusterPath& target,
                                     bool no_replace) {
  pb::Rename::Request request;
  *request.mutable_source() = source.location;
  *request.mutable_target() = target.location;
  request.set_no_replace(no_replace);
  RETURN_IF_ERROR(call(fmt::format("rename {} to {}", source.text, target.text), request));
  return {};
}

Status BlockingSession::set_attributes(const ClusterPath& path,
                                       pb::SetAttributes::Request request) {
  *request.mutable_location() = path.location;
  RETURN_IF_ERROR(call(path.text, std::move(request)));
  return {};
}

Result<std::string> BlockingSession::get_extended_attribute(const ClusterPath& path,
                                                            const std::string& name) {
  pb::GetExtendedAttributes::Request request;
  *request.mutable_location() = path.location;
  request.set_name(name);
  ASSIGN_OR_RETURN(const auto reply, call(path.text, request));
  return reply.value();
}

Status BlockingSession::set_extended_attribute(const ClusterPath& path, const std::string& name,
                                               const std::string& value) {
  pb::SetExtendedAttribute::Request request;
  *request.mutable_location() = path.location;
  request.set_name(name);
  request.set_value(value);
  RETURN_IF_ERROR(call(path.text, request));
  return {};
}

}  // namespace leasefs::admin
