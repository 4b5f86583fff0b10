// The public library, against the cluster that LEASEFS_CONFIG names.
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <leasefs/leasefs.hpp>
#include <random>
#include <thread>

namespace {

using testing::HasSubstr;

std::string generate_bytes(size_t length, unsigned seed) {
  std::mt19937 generator(seed);
  std::string bytes(length, '\0');
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

// Returns the errno value with which `operation` throws, or 0.
template <typename Operation>
int catch_errno(Operation operation) {
  try {
    operation();
  } catch (const leasefs::Exception& exception) {
    EXPECT_STRNE(exception.what(), "");
    return exception.get_code().value();
  }
  return 0;
}

class LibraryTest : public testing::Test {
 protected:
  std::string load_contents() {
    leasefs::File file = other_client.open(path, O_RDONLY);
    std::string contents(file.get_attributes().size + 1, '?');
    contents.resize(file.read(contents.data(), contents.size(), 0));
    return contents;
  }

  leasefs::Client client;
  leasefs::Client other_client;
  std::string path = testing::UnitTest::GetInstance()->current_test_info()->name();
};

TEST_F(LibraryTest, ThreadsShareOneFile) {
  constexpr size_t kThreadCount = 8;
  constexpr size_t kRecordSize = 47008;
  const std::string bytes = generate_bytes(kThreadCount * 64 * kRecordSize, 1);
  leasefs::File file = client.open(path, O_RDWR | O_CREAT | O_EXCL);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (size_t index = 0; index < kThreadCount; ++index) {
    threads.emplace_back([&, index] {
      std::string record(kRecordSize, '?');
      for (size_t number = index; number * kRecordSize < bytes.size(); number += kThreadCount) {
        const size_t offset = number * kRecordSize;
        file.write(bytes.data() + offset, kRecordSize, offset);
        if (number % 61 != 0) continue;
        EXPECT_EQ(file.read(record.data(), kRecordSize, offset), kRecordSize);
        EXPECT_TRUE(record == bytes.substr(offset, kRecordSize));
      }
    });
  }
  threads.clear();
  file.close();
  EXPECT_TRUE(load_contents() == bytes);
}

TEST_F(LibraryTest, VectoredCallsAndSizeChanges) {
  leasefs::File file = client.open(path, O_RDWR | O_CREAT, 0644, {.stripe_unit = 4096});
  file.write({{4094, "abcd", 4}, {0, nullptr, 0}, {4095, "XY", 2}, {1, "z", 1}});
  std::string head(2, '?');
  std::string tail(6, '?');
  EXPECT_EQ(file.read({{0, head.data(), head.size()}, {4094, tail.data(), tail.size()}}), 6);
  EXPECT_EQ(head + tail, std::string("\0zaXYd??", 8));
  file.truncate(2);
  file.extend(1);
  file.extend(4);
  EXPECT_EQ(load_contents(), std::string("\0z\0\0", 4));
  client.truncate(path, 1);
  EXPECT_EQ(file.get_attributes().size, 1);
}

TEST_F(LibraryTest, SizeFromAnotherHandleIsCommitted) {
  leasefs::File writer = client.open(path, O_WRONLY | O_CREAT);
  leasefs::File reader = client.open(path, O_RDONLY);
  writer.write("data", 4, 0);
  EXPECT_EQ(writer.get_attributes().size, 4);
  EXPECT_EQ(load_contents(), "");
  EXPECT_EQ(reader.get_attributes().size, 4);
  EXPECT_EQ(load_contents(), "data");
}

TEST_F(LibraryTest, LaterWriteWinsWhateverTheCommitOrder) {
  leasefs::File first = client.open(path, O_WRONLY | O_CREAT);
  leasefs::File second = other_client.open(path, O_WRONLY);
  constexpr size_t kByteCount = 200;
  for (size_t offset = 0; offset < kByteCount; ++offset) {
    (offset % 2 == 0 ? first : second).write("o", 1, offset);
    (offset % 2 == 0 ? second : first).write("n", 1, offset);
  }
  second.close();
  first.close();
  EXPECT_EQ(load_contents(), std::string(kByteCount, 'n'));
}

TEST_F(LibraryTest, AppendsOfSeveralClientsDoNotOverlap) {
  constexpr size_t kRecordCount = 20;
  std::array<std::vector<uint64_t>, 2> offsets;
  const auto append_records = [&](leasefs::Client& appender, char letter) {
    leasefs::File file = appender.open(path, O_WRONLY | O_CREAT);
    const std::string record(100, letter);
    for (size_t index = 0; index < kRecordCount; ++index) {
      offsets.at(letter - 'a').push_back(file.append(record.data(), record.size()));
    }
    file.close();
  };
  std::jthread thread(append_records, std::ref(client), 'a');
  append_records(other_client, 'b');
  thread.join();
  const std::string contents = load_contents();
  ASSERT_EQ(contents.size(), 2 * kRecordCount * 100);
  for (const char letter : {'a', 'b'}) {
    for (const uint64_t offset : offsets.at(letter - 'a')) {
      EXPECT_EQ(contents.substr(offset, 100), std::string(100, letter));
    }
  }
}

TEST_F(LibraryTest, ExclusiveLayoutMakesAnotherWriterCommit) {
  leasefs::File writer = client.open(path, O_WRONLY | O_CREAT);
  writer.write("data", 4, 0);
  EXPECT_EQ(load_contents(), "");
  leasefs::File owner = other_client.open(path, O_RDWR);
  owner.acquire_layout(0, 0, LEASEFS_IOMODE_EXCLUSIVE);
  EXPECT_EQ(load_contents(), "data");
  owner.return_layout(0, 0);
  writer.write("more", 4, 4);
  writer.close();
  EXPECT_EQ(load_contents(), "datamore");
}

TEST_F(LibraryTest, LockEndsWithCloseAndOrdersTheData) {
  leasefs::File holder = client.open(path, O_RDWR | O_CREAT);
  leasefs::File waiter = other_client.open(path, O_RDONLY);
  holder.lock_range(0, 10, LEASEFS_LOCK_EXCLUSIVE);
  holder.write("data", 4, 0);
  EXPECT_FALSE(waiter.try_lock_range(9, 0, LEASEFS_LOCK_SHARED));
  EXPECT_TRUE(waiter.try_lock_range(10, 0, LEASEFS_LOCK_SHARED));
  holder.close();
  ASSERT_TRUE(waiter.try_lock_range(0, 10, LEASEFS_LOCK_SHARED));
  std::string contents(4, '?');
  EXPECT_EQ(waiter.read(contents.data(), contents.size(), 0), 4);
  EXPECT_EQ(contents, "data");
}

TEST_F(LibraryTest, NamespaceOperations) {
  client.create_directory(path);
  client.open(path + "/temporary", O_WRONLY | O_CREAT, 0600).write("abc", 3, 0);
  client.rename(path + "/temporary", path + "/file");
  client.create_link(path + "/file", path + "/hard");
  client.create_symlink("file", path + "/soft");
  client.set_mode(path + "/soft", 0640);
  EXPECT_EQ(other_client.read_symlink(path + "/soft"), "file");
  EXPECT_TRUE(S_ISLNK(other_client.get_attributes(path + "/soft", false).mode));
  const leasefs_attributes attributes = other_client.get_attributes(path + "/soft");
  EXPECT_EQ(attributes.mode, S_IFREG | 0640);
  EXPECT_EQ(attributes.size, 3);
  EXPECT_EQ(attributes.link_count, 2);
  EXPECT_GT(client.get_usage().capacity_bytes, 0);

  EXPECT_EQ(catch_errno([&] { client.remove_directory(path); }), ENOTEMPTY);
  std::vector<std::string> names;
  for (const leasefs::DirectoryEntry& entry : other_client.list_directory(path)) {
    names.push_back(entry.name);
    client.remove_file(path + "/" + entry.name);
  }
  EXPECT_THAT(names, testing::ElementsAre("file", "hard", "soft"));
  client.remove_directory(path);
  EXPECT_EQ(catch_errno([&] { std::ignore = client.list_directory(path); }), ENOENT);
}

TEST_F(LibraryTest, BadArgumentsGetAnErrorThatNamesTheCause) {
  leasefs::File file = client.open(path, O_WRONLY | O_CREAT);
  leasefs_file* unopened = nullptr;
  char byte = 0;
  EXPECT_EQ(leasefs_open(client.get_handle(), nullptr, O_RDONLY, 0, nullptr, &unopened), -EINVAL);
  EXPECT_STREQ(leasefs_get_error_message(), "path is null");
  EXPECT_EQ(leasefs_pread(file.get_handle(), &byte, 1, 0), -EBADF);
  EXPECT_THAT(leasefs_get_error_message(), HasSubstr("not open for reading"));
  EXPECT_EQ(leasefs_pwrite(file.get_handle(), nullptr, 1, 0), -EINVAL);
  EXPECT_EQ(leasefs_pwrite(file.get_handle(), &byte, 1, UINT64_MAX), -EFBIG);
  EXPECT_EQ(leasefs_acquire_layout(file.get_handle(), 0, 0, 9), -EINVAL);
  EXPECT_EQ(leasefs_lock_range(file.get_handle(), 0, 0, 9), -EINVAL);
  EXPECT_EQ(leasefs_readlink(client.get_handle(), path.c_str(), &byte, 1), -EINVAL);
  EXPECT_EQ(leasefs_disconnect(client.get_handle()), -EBUSY);
  EXPECT_EQ(catch_errno([&] { std::ignore = client.open(path, O_WRONLY | O_APPEND); }), EINVAL);
  EXPECT_EQ(catch_errno([&] { std::ignore = client.open(path, O_RDWR | O_CREAT | O_EXCL); }),
            EEXIST);
  EXPECT_NE(catch_errno([] { const leasefs::Client missing("missing.toml"); }), 0);
  EXPECT_THAT(leasefs_get_error_message(), HasSubstr("missing.toml"));
  file.close();
  EXPECT_EQ(catch_errno([&] { file.sync(); }), EBADF);
}

TEST_F(LibraryTest, InheritedHandleIsRefusedInAChildProcess) {
  leasefs::File file = client.open(path, O_WRONLY | O_CREAT);
  const pid_t child = fork();
  if (child == 0) _exit(leasefs_pwrite(file.get_handle(), "x", 1, 0) == -EBADF ? 0 : 1);
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  file.write("parent", 6, 0);
  file.close();
  EXPECT_EQ(load_contents(), "parent");
}

}  // namespace
