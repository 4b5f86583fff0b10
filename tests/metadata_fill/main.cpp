// Adds empty files to the checkpoint of a stopped metadata server, for measurements. They copy the
// attributes and the placement of an existing empty file, and lie in /fill/NUMBER/. The other
// metadata servers must start with empty disks afterwards.
#include <CLI/CLI.hpp>
#include <random>

#include "key_value/rocksdb_store.h"
#include "metadata/disk/image.h"
#include "metadata/state/snapshot.h"

namespace leasefs::metadata {
namespace {

constexpr uint64_t kFilesPerDirectory = 100;
constexpr uint64_t kDirectoriesPerParent = 1000;
// The entries after the checkpoint have used the following ids.
constexpr uint64_t kSkippedIdCount = 10'000'000;
constexpr size_t kBytesPerFile = 160;

class Filler {
 public:
  Filler(State& state, FileId model_id) : state_(state) {
    *file_.mutable_attributes() = state.inodes.at(model_id).attributes;
    encode_file(state.files.at(model_id), PlacementForm::kWithRingId, *file_.mutable_file());
    *directory_.mutable_attributes() = file_.attributes();
    directory_.mutable_attributes()->set_mode(S_IFDIR | 0755);
    state.next_id += kSkippedIdCount;
  }

  FileId add_inode(FileId directory_id, std::string name, bool is_directory) {
    const FileId file_id = state_.next_id;
    record_.Clear();
    record_.set_format_version(kFormatVersion);
    record_.set_next_id(file_id + 2);  // A create also takes a layout id.
    wall_time_ns_ += static_cast<int64_t>(random_() % 1'000'000);
    record_.set_wall_time_ns(wall_time_ns_);
    stored::CreateInode& creation = *record_.add_mutations()->mutable_create_inode() =
        is_directory ? directory_ : file_;
    creation.mutable_attributes()->set_file_id(file_id);
    creation.mutable_attributes()->set_access_time_ns(wall_time_ns_);
    creation.mutable_attributes()->set_modify_time_ns(wall_time_ns_ +
                                                      static_cast<int64_t>(random_() % 1'000'000));
    stored::Entry& entry = *record_.add_mutations()->mutable_add_entry();
    entry.set_directory_id(directory_id);
    entry.set_name(std::move(name));
    entry.set_file_id(file_id);
    LEASEFS_CHECK(apply_record(state_, record_).has_value());
    return file_id;
  }

  // 20 bytes, of which 12 are random hexadecimal digits.
  std::string draw_name(uint64_t number) {
    return fmt::format("{:012x}-{:03}.dat", random_() >> 16, number);
  }

 private:
  State& state_;
  stored::CreateInode file_;
  stored::CreateInode directory_;
  stored::Record record_;
  std::mt19937_64 random_{state_.next_id};
  int64_t wall_time_ns_ = int64_t{1'700'000'000} * 1'000'000'000;
};

Status fill_checkpoint(const std::string& path, const std::string& name, uint64_t file_count) {
  ASSIGN_OR_RETURN(const auto disk, key_value::open_rocksdb(path, 256 * kMiB));
  ASSIGN_OR_RETURN(const auto header, read_checkpoint_header(*disk));
  if (!header) return make_error(ErrorCode::kNotFound, "{} has no checkpoint", path);
  State state;
  RETURN_IF_ERROR(open_checkpoint(state, disk));
  const FileId model_id = state.entries.find_entry(kRootId, "model");
  if (state.find_file(model_id) == nullptr)
    return make_error(ErrorCode::kNotFound, "there is no file /model");
  Filler filler(state, model_id);
  StateWriter writer(state, *disk);
  const FileId top_id = filler.add_inode(kRootId, name, /*is_directory=*/true);
  FileId parent_id = 0;
  for (uint64_t number = 0; number < file_count / kFilesPerDirectory; ++number) {
    if (number % kDirectoriesPerParent == 0) {
      parent_id = filler.add_inode(top_id, std::to_string(number / kDirectoriesPerParent),
                                   /*is_directory=*/true);
    }
    const FileId directory_id = filler.add_inode(
        parent_id, std::to_string(number % kDirectoriesPerParent), /*is_directory=*/true);
    for (uint64_t index = 0; index < kFilesPerDirectory; ++index) {
      filler.add_inode(directory_id, filler.draw_name(index), /*is_directory=*/false);
    }
    RETURN_IF_ERROR(writer.count_change(kFilesPerDirectory * kBytesPerFile));
  }
  return writer.write_checkpoint(*header);
}

int run_program(int argument_count, char** arguments) {
  std::string path;
  std::string name = "fill";
  uint64_t file_count = 0;
  CLI::App app("Adds copies of the empty file /model to a checkpoint.");
  app.add_option("DIRECTORY", path, "The directory `checkpoint` in a data_dir")->required();
  app.add_option("COUNT", file_count, "The number of files")->required();
  app.add_option("--name", name, "The new directory below the root");
  CLI11_PARSE(app, argument_count, arguments);
  const Status status = fill_checkpoint(path, name, file_count);
  if (!status) fmt::print(stderr, "{}\n", status.error().message);
  return status ? 0 : 1;
}

}  // namespace
}  // namespace leasefs::metadata

// NOLINTNEXTLINE(bugprone-exception-escape)
int main(int argument_count, char** arguments) {
  return leasefs::metadata::run_program(argument_count, arguments);
}
