#include "fuse/requests/active_request.h"

#include <gtest/gtest.h>
#include <linux/fuse.h>

namespace leasefs::fuse {
namespace {

constexpr uint64_t kSourceId = 7;
constexpr uint64_t kTargetId = 8;

bool does_truncate_wait_for_copy(uint64_t truncated_id) {
  const struct {
    fuse_in_header header{.opcode = FUSE_COPY_FILE_RANGE, .nodeid = kSourceId};
    fuse_copy_file_range_in body{.nodeid_out = kTargetId};
  } copy;
  const fuse_in_header truncate{.opcode = FUSE_SETATTR, .nodeid = truncated_id};
  const ActiveRequest earlier({reinterpret_cast<const char*>(&copy), sizeof(copy)});
  return ActiveRequest({reinterpret_cast<const char*>(&truncate), sizeof(truncate)})
      .must_wait_for(earlier);
}

TEST(ActiveRequestTest, TruncateWaitsForAnAbandonedCopyIntoItsFile) {
  EXPECT_TRUE(does_truncate_wait_for_copy(kTargetId));
  EXPECT_FALSE(does_truncate_wait_for_copy(kSourceId));
}

}  // namespace
}  // namespace leasefs::fuse
