// Blocking wrappers of client::Session and client::File, for tools with one thread per client.
#pragma once

#include "admin/cluster_path.h"
#include "client/session/context.h"
#include "client/session/session.h"

namespace leasefs::admin {

// Prefixes the message of an error in `result` with `subject`, such as a path.
template <typename T>
Result<T> add_error_subject(std::string_view subject, Result<T> result) {
  if (!result && !result.error().message.starts_with(subject)) {
    result.error().message = fmt::format("{}: {}", subject, result.error().message);
  }
  return result;
}

// True if `result` says that a name, or an inode that was given by its id, does not exist.
template <typename T>
bool is_file_gone(const Result<T>& result) {
  return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kStaleFile);
}

// Errors name the path. Destroying it without close() aborts its writes. Thread-safe.
class BlockingFile {
 public:
  BlockingFile(client::Context& context, std::shared_ptr<client::File> file, std::string path)
      : context_(context), file_(std::move(file)), path_(std::move(path)) {}
  ~BlockingFile() { context_.release_without_waiting(std::move(file_)); }

  Status write(std::span<const client::WritePiece> pieces) {
    return add_error_subject(path_, context_.write_pieces(*file_, pieces));
  }
  Result<uint64_t> read(std::span<const client::ReadPiece> pieces) {
    return run_task(file_->read(pieces));
  }
  Result<std::optional<uint64_t>> seek(uint64_t offset, client::SeekTarget target) {
    return run_task(file_->seek(offset, target));
  }
  Status sync() { return run_task(file_->sync()); }
  Status truncate(uint64_t size) { return run_task(file_->truncate(size, /*grow_only=*/false)); }
  Status close() { return run_task(file_->close()); }
  [[nodiscard]] pb::Attributes get_attributes() const;
  [[nodiscard]] std::string get_ticket() const;

 private:
  template <typename T>
  Result<T> run_task(Task<Result<T>> task) {
    return add_error_subject(path_, context_.run_task(std::move(task)));
  }

  client::Context& context_;
  std::shared_ptr<client::File> file_;
  std::string path_;
};

// Errors name the path. The destructor ends the lease; destroy the files first. Thread-safe.
class BlockingSession {
 public:
  static Result<std::unique_ptr<BlockingSession>> connect(client::Context& context,
                                                          bool share_connections = true);
  BlockingSession(client::Context& context, std::unique_ptr<client::Session> session)
      : context_(context), session_(std::move(session)) {}
  ~BlockingSession();

  void connect_to_data_servers() { context_.run_task(session_->connect_to_data_servers()); }

  // Sets the location of `request` to `path`.
  Result<std::unique_ptr<BlockingFile>> open_file(const ClusterPath& path,
                                                  pb::Open::Request request,
                                                  client::OpenOptions options = {});
  Result<pb::Attributes> get_attributes(const ClusterPath& path, bool checks_rewrite = false);
  // Returns all entries, in name order.
  Result<std::vector<pb::DirectoryEntry>> list_directory(const ClusterPath& path);
  Status make_directory(const ClusterPath& path, uint32_t mode, uint32_t umask = 0,
                        const pb::StripingOptions& striping = {});
  // Unless `expected_file_id` is 0, fails with kWouldBlock if `path` names another inode.
  Status remove_entry(const ClusterPath& path, bool is_directory, FileId expected_file_id = 0);
  Status rename_entry(const ClusterPath& source, const ClusterPath& target,
                      bool no_replace = false);
  // Sets the location of `request` to `path`.
  Status set_attributes(const ClusterPath& path, pb::SetAttributes::Request request);
  // Sets the location of `request` to `path`. Its callback runs on a thread of the Context.
  Result<bool> migrate_file(const ClusterPath& path, client::MigrationRequest request) {
    request.location = path.location;
    return add_error_subject(path.text,
                             context_.run_task(session_->migrate_file(std::move(request))));
  }
  Result<std::string> get_extended_attribute(const ClusterPath& path, const std::string& name);
  Status set_extended_attribute(const ClusterPath& path, const std::string& name,
                                const std::string& value);

 private:
  template <typename Request>
  auto call(std::string_view subject, Request request) {
    return add_error_subject(subject, context_.run_task(session_->call(std::move(request))));
  }

  client::Context& context_;
  std::unique_ptr<client::Session> session_;
};

}  // namespace leasefs::admin
