// Compares the incremental usage with a recount of a model, after each of many random records.
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <set>

#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"
#include "simulation/random.h"

namespace leasefs::metadata {
namespace {

constexpr uint32_t kOwnerCount = 3;

class UsageTest : public testing::TestWithParam<uint64_t> {
 protected:
  struct ModelInode {
    bool is_directory = false;
    uint32_t user_id = 0;
    uint32_t group_id = 0;
    uint64_t size = 0;
    std::set<std::pair<FileId, uint64_t>> names;  // The directory, and a number as the name.
    std::set<uint64_t> trash_entry_ids;
  };

  template <typename... Arguments>
  void add_mutation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    text_ += " mutations { " + fmt::format(format, std::forward<Arguments>(arguments)...) + " }";
  }

  Status apply_mutations() {
    stored::Record record;
    LEASEFS_CHECK(google::protobuf::TextFormat::ParseFromString(
        "format_version: 2" + std::exchange(text_, ""), &record));
    RETURN_IF_ERROR(apply_record(state_, record));
    std::erase_if(model_, [](const auto& entry) {
      return entry.first != kRootId && entry.second.names.empty() &&
             entry.second.trash_entry_ids.empty();
    });
    return {};
  }

  FileId draw_inode() {
    return std::next(model_.begin(), random_.draw_integer(0, model_.size() - 1))->first;
  }

  FileId draw_directory() {
    const FileId id = draw_inode();
    return model_[id].is_directory && !model_[id].names.empty() ? id : kRootId;
  }

  bool is_below(FileId id, FileId directory_id) {
    if (model_[id].names.empty()) return false;
    const FileId parent_id = model_[id].names.begin()->first;
    return parent_id == directory_id || is_below(parent_id, directory_id);
  }

  void add_name(FileId id, FileId directory_id) {
    model_[id].names.emplace(directory_id, ++last_id_);
    add_mutation("add_entry {{ directory_id: {} name: '{}' file_id: {} }}", directory_id, last_id_,
                 id);
  }

  void remove_name(FileId id) {
    auto& names = model_[id].names;
    const auto name =
        names.extract(std::next(names.begin(), random_.draw_integer(0, names.size() - 1)));
    add_mutation("remove_entry {{ directory_id: {} name: '{}' }}", name.value().first,
                 name.value().second);
  }

  std::string draw_attributes(FileId id) {
    ModelInode& inode = model_[id];
    inode.user_id = random_.draw_integer(0, kOwnerCount - 1);
    inode.group_id = random_.draw_integer(0, kOwnerCount - 1);
    return fmt::format("file_id: {} mode: {} user_id: {} group_id: {}", id,
                       inode.is_directory ? S_IFDIR : S_IFREG, inode.user_id, inode.group_id);
  }

  void create_inode() {
    const FileId directory_id = draw_directory();
    const FileId id = ++last_id_;
    model_[id].is_directory = random_.draw_integer(0, 1) == 0;
    add_mutation(
        "create_inode {{ attributes {{ {} }} file {{ mirror_count: 1 placement {{ epoch: 1 "
        "stripe_unit: 64 replica_counts: 1 server_ids: 1 }} }} }}",
        draw_attributes(id));
    add_name(id, directory_id);
  }

  void add_random_change() {
    const FileId id = draw_inode();
    const FileId directory_id = draw_directory();
    ModelInode& inode = model_[id];
    const bool has_entries = std::ranges::any_of(model_, [&](const auto& other) {
      return std::ranges::count(other.second.names, id, &std::pair<FileId, uint64_t>::first) > 0;
    });
    const uint64_t choice = random_.draw_integer(0, 7);
    if (choice == 0) {
      add_mutation("set_attributes {{ {} }}", draw_attributes(id));
    } else if (choice == 1 && !inode.is_directory) {
      inode.size = random_.draw_integer(0, inode.size + 1000);
      add_mutation("set_size {{ file_id: {} size: {} }}", id, inode.size);
    } else if (choice == 2 && !inode.is_directory) {
      add_name(id, directory_id);
    } else if (choice == 3 && !inode.names.empty() && id != directory_id &&
               !is_below(directory_id, id)) {
      remove_name(id);
      add_name(id, directory_id);
    } else if ((choice == 4 || choice == 5) && !inode.names.empty() && !has_entries) {
      if (choice == 5) {
        inode.trash_entry_ids.insert(++last_id_);
        add_mutation("add_trash_entry {{ entry_id: {} file_id: {} path: '/a' }}", last_id_, id);
      }
      remove_name(id);
    } else if (choice == 6 && !inode.trash_entry_ids.empty()) {
      add_mutation("remove_trash_entry: {}",
                   inode.trash_entry_ids.extract(inode.trash_entry_ids.begin()).value());
    } else if (choice == 7) {
      create_inode();
    }
  }

  void expect_usage(const State& state) {
    std::map<QuotaKey, Usage> expected;
    for (const auto& [id, inode] : model_) {
      // The holes of an extended file may not count.
      const uint64_t bytes = inode.is_directory ? 0 : get_charged_bytes(*state.find_file(id));
      const Usage usage{bytes, 1, inode.names.empty() ? bytes : 0};
      expected[{pb::QUOTA_KIND_USER, inode.user_id}] += usage;
      expected[{pb::QUOTA_KIND_GROUP, inode.group_id}] += usage;
      for (const auto& [directory_id, directory] : model_) {
        if (!directory.is_directory) continue;
        expected[{pb::QUOTA_KIND_DIRECTORY, directory_id}] +=
            is_below(id, directory_id) ? usage : Usage();
      }
    }
    size_t owner_count = 0;
    for (const auto& [key, usage] : expected) {
      ASSERT_TRUE(state.usage.get_usage(key) == usage) << "kind " << key.kind << ", id " << key.id;
      owner_count += key.kind == pb::QUOTA_KIND_DIRECTORY ? 0 : 1;
    }
    ASSERT_EQ(state.usage.get_owners().size(), owner_count);
  }

  simulation::Random random_{GetParam()};
  State state_;
  std::map<FileId, ModelInode> model_{{kRootId, {.is_directory = true}}};
  uint64_t last_id_ = kRootId;
  std::string text_ = " mutations { put_server { server_id: 1 } }";
};

TEST_P(UsageTest, EqualsRecountAfterEachRecordAndInSnapshot) {
  for (int step = 0; step < 600 && !HasFailure(); ++step) {
    add_random_change();
    ASSERT_TRUE(apply_mutations());
    expect_usage(state_);
  }
  State restored;
  ASSERT_TRUE(restore_snapshot(serialize_snapshot(state_), restored));
  expect_usage(restored);
  EXPECT_EQ(restored.namespace_bytes, state_.namespace_bytes);
}

INSTANTIATE_TEST_SUITE_P(Seeds, UsageTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace leasefs::metadata
