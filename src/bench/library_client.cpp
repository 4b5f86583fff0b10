#include "bench/file_client.h"
#include "protocol/system_attributes.h"

namespace leasefs::bench {
namespace {

class LibraryHandle final : public FileHandle {
 public:
  explicit LibraryHandle(std::unique_ptr<admin::BlockingFile> file) : file_(std::move(file)) {}

  Status write(std::span<const client::WritePiece> pieces) override { return file_->write(pieces); }
  Result<uint64_t> read(std::span<const client::ReadPiece> pieces) override {
    return file_->read(pieces);
  }
  Status sync() override { return file_->sync(); }
  Status truncate(uint64_t size) override { return file_->truncate(size); }
  Result<uint64_t> get_size() override { return file_->get_attributes().size(); }
  Status close() override { return file_->close(); }
  [[nodiscard]] std::string get_ticket() const override { return file_->get_ticket(); }

 private:
  std::unique_ptr<admin::BlockingFile> file_;
};

class LibraryClient final : public FileClient {
 public:
  LibraryClient(std::unique_ptr<admin::BlockingSession> session, client::OpenOptions options)
      : session_(std::move(session)), options_(options) {}

  Result<std::unique_ptr<FileHandle>> open_file(const std::string& path, OpenMode mode) override {
    pb::Open::Request request;
    request.set_read(mode == OpenMode::kRead || mode == OpenMode::kReadWrite);
    request.set_write(mode != OpenMode::kRead);
    request.set_create(mode == OpenMode::kCreate);
    request.set_truncate(mode == OpenMode::kCreate);
    request.set_mode(0644);
    ASSIGN_OR_RETURN(auto file, session_->open_file(admin::make_cluster_path(path),
                                                    std::move(request), options_));
    return std::make_unique<LibraryHandle>(std::move(file));
  }
  Result<FileStatus> get_file_status(const std::string& path) override {
    ASSIGN_OR_RETURN(const auto attributes,
                     session_->get_attributes(admin::make_cluster_path(path)));
    return FileStatus{attributes.file_id(), attributes.size()};
  }
  Status rename_file(const std::string& source, const std::string& target) override {
    return session_->rename_entry(admin::make_cluster_path(source),
                                  admin::make_cluster_path(target));
  }
  Status remove_file(const std::string& path) override {
    return session_->remove_entry(admin::make_cluster_path(path), /*is_directory=*/false);
  }
  Status make_directory(const std::string& path) override {
    return session_->make_directory(admin::make_cluster_path(path), 0755);
  }
  Status set_striping(const std::string& path, const std::string& text) override {
    return session_->set_extended_attribute(admin::make_cluster_path(path), kStripingAttribute,
                                            text);
  }
  Status remove_directory(const std::string& path) override {
    return session_->remove_entry(admin::make_cluster_path(path), /*is_directory=*/true);
  }

 private:
  std::unique_ptr<admin::BlockingSession> session_;
  client::OpenOptions options_;
};

}  // namespace

std::unique_ptr<FileClient> create_library_client(std::unique_ptr<admin::BlockingSession> session,
                                                  client::OpenOptions options) {
  return std::make_unique<LibraryClient>(std::move(session), options);
}

}  // namespace leasefs::bench
