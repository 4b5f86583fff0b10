// Scenarios on small files that one client changes and others read.
#pragma once

#include <sys/stat.h>

#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {

class ReaderScenario : public Scenario {
 protected:
  using FilePointer = std::shared_ptr<client::File>;

  void SetUp() override {
    Scenario::SetUp();
    writer = connect_client().machine.get_session();
    pb::MakeNode::Request request;
    request.mutable_location()->set_path("directory");
    request.set_mode(S_IFDIR | 0755);
    ASSERT_THAT(run_task(writer->call(request)), is_ok());
  }

  void write_file(const std::string& path, const std::string& text) {
    const FilePointer file = run_task(writer->open(make_open_request(path, true))).value();
    ASSERT_THAT(run_task(file->write(std::array{client::WritePiece{0, text}})), is_ok());
    ASSERT_THAT(run_task(file->close()), is_ok());
  }
  void remove_file(const std::string& path) {
    pb::Remove::Request request;
    request.mutable_location()->set_path(path);
    ASSERT_THAT(run_task(writer->call(request)), is_ok());
  }
  void rename_entry(const std::string& source, const std::string& target) {
    pb::Rename::Request request;
    request.mutable_source()->set_path(source);
    request.mutable_target()->set_path(target);
    ASSERT_THAT(run_task(writer->call(request)), is_ok());
  }
  FilePointer open_for_reading(Client& reader, const std::string& path) {
    return run_task(reader.machine.get_session()->open(make_open_request(path, false))).value();
  }
  // Returns the message of an error.
  std::string read_text(client::File& file) {
    std::string text(100, '?');
    const std::array pieces{client::ReadPiece{0, text}};
    const Result<uint64_t> byte_count = run_task(file.read(pieces));
    return byte_count ? text.substr(0, *byte_count) : byte_count.error().message;
  }

  client::Session* writer = nullptr;
};

}  // namespace leasefs::simulation
