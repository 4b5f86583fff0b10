#include "etcd/member/version.h"

#include <fmt/ranges.h>

#include <regex>

#include "system/process.h"

namespace leasefs::etcd {
namespace {

struct RefusedVersions {
  Version first;
  Version last;
  const char* defect;
};

constexpr std::array kRefusedVersions = {
    RefusedVersions{{0, 0, 0}, {3, 4, 20}, "can lose an acknowledged write in a crash"},
    RefusedVersions{{3, 5, 0}, {3, 5, 2}, "can corrupt its database in a crash"},
    RefusedVersions{
        {3, 5, 3}, {3, 5, 5}, "can corrupt its database in a crash during a defragmentation"}};

}  // namespace

Result<Version> read_supported_version(const std::string& program) {
  static const std::regex kPattern(R"(etcd Version: (\d{1,4})\.(\d{1,4})\.(\d{1,4}))");
  ASSIGN_OR_RETURN(const std::string output, system::read_command_output({program, "--version"}));
  std::smatch match;
  if (!std::regex_search(output, match, kPattern)) {
    return make_error(ErrorCode::kInvalidArgument, "`{} --version` prints no etcd version",
                      program);
  }
  const Version version = {std::stoi(match[1]), std::stoi(match[2]), std::stoi(match[3])};
  for (const RefusedVersions& refused : kRefusedVersions) {
    if (version < refused.first || version > refused.last) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is etcd {}, which {}; set `program` to a 3.4 from 3.4.21 on, or to 3.5.6 "
                      "or later",
                      program, fmt::join(version, "."), refused.defect);
  }
  return version;
}

}  // namespace leasefs::etcd
