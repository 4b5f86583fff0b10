// Checks that namespace calls take effect exactly once, in a directory that one task owns.
#pragma once

#include "client/session/session.h"
#include "simulation/checkers/report.h"

namespace leasefs::simulation {

// Each call returns an error only if its outcome is unknown, which invalidates the model.
class DirectoryModel {
 public:
  DirectoryModel(client::Session& session, std::string path, Random& random, Report& report)
      : session_(session), path_(std::move(path)), random_(random), report_(report) {}

  Task<Status> create_directory();
  Task<Status> run_random_call();

 private:
  [[nodiscard]] pb::Location make_location(const std::string& name) const;
  Task<Status> create_entry(std::string name);
  Task<Status> remove_entry(std::string name);
  Task<Status> link_entry(std::string source, std::string target);
  Task<Status> rename_entry(std::string source, std::string target);
  Task<Status> list_entries();
  // Reports a violation if `result` is a definite outcome other than `expected_error`.
  template <typename Reply>
  Status check_result(const char* call, const Result<Reply>& result,
                      std::optional<ErrorCode> expected_error);
  [[nodiscard]] std::optional<ErrorCode> predict_link_error(const std::string& source,
                                                            const std::string& target) const;

  client::Session& session_;
  std::string path_;
  Random& random_;
  Report& report_;
  std::map<std::string, FileId> entries_;
};

}  // namespace leasefs::simulation
