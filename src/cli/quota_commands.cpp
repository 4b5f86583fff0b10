// `leasefs quota`.
#include "cli/cluster_connection.h"
#include "protocol/quota.pb.h"
#include "protocol/system_attributes.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kUnchangedLimit = UINT64_MAX;

struct QuotaOptions {
  std::optional<std::string> user;
  std::optional<std::string> group;
  std::optional<std::string> directory;
  uint64_t max_bytes = 0;
  uint64_t max_file_count = kUnchangedLimit;
};

Result<std::optional<pb::QuotaSubject>> parse_subject(ClusterConnection& cluster,
                                                      const QuotaOptions& options,
                                                      bool resolves_path) {
  pb::QuotaSubject subject;
  if (options.user || options.group) {
    subject.set_kind(options.user ? pb::QUOTA_KIND_USER : pb::QUOTA_KIND_GROUP);
    ASSIGN_OR_RETURN(const uint32_t id, options.user ? system::resolve_user(*options.user)
                                                     : system::resolve_group(*options.group));
    subject.set_owner_id(id);
  } else if (options.directory) {
    subject.set_kind(pb::QUOTA_KIND_DIRECTORY);
    if (resolves_path) {
      ASSIGN_OR_RETURN(*subject.mutable_path(),
                       cluster.resolve_path_text(*options.directory, FinalSymlink::kFollow));
    }
  } else {
    return std::nullopt;
  }
  return subject;
}

Json describe_report(const pb::QuotaReport& report, bool is_json) {
  const pb::QuotaSubject& subject = report.subject();
  const Json absent = is_json ? Json() : Json("-");
  const auto describe_limit = [&](uint64_t limit) { return limit != 0 ? Json(limit) : absent; };
  Json result{{"kind", "directory"}, {"name", subject.path()}, {"id", absent}};
  if (subject.kind() != pb::QUOTA_KIND_DIRECTORY) {
    const bool is_user = subject.kind() == pb::QUOTA_KIND_USER;
    result["kind"] = is_user ? "user" : "group";
    result["name"] =
        (is_user ? system::look_up_user_name : system::look_up_group_name)(subject.owner_id())
            .value_or(std::to_string(subject.owner_id()));
    result["id"] = subject.owner_id();
  }
  result["used_bytes"] = report.used_bytes();
  result["limit_bytes"] = describe_limit(report.max_bytes());
  result["trash_bytes"] = report.trash_bytes();
  result["file_count"] = report.file_count();
  result["file_limit"] = describe_limit(report.max_file_count());
  return result;
}

template <typename T>
Result<T> add_directory_subject(const QuotaOptions& options, Result<T> result) {
  return options.directory ? admin::add_error_subject(*options.directory, result) : result;
}

Status set_quota(ClusterConnection& cluster, const QuotaOptions& options) {
  pb::SetQuota::Request request;
  ASSIGN_OR_RETURN(const auto subject, parse_subject(cluster, options, /*resolves_path=*/true));
  if (!subject)
    return make_error(ErrorCode::kInvalidArgument, "set requires --user, --group or --directory");
  *request.mutable_subject() = *subject;
  if (options.max_bytes != kUnchangedLimit) request.set_max_bytes(options.max_bytes);
  if (options.max_file_count != kUnchangedLimit) request.set_max_file_count(options.max_file_count);
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  ASSIGN_OR_RETURN(const auto reply,
                   add_directory_subject(options, admin_client->call<pb::SetQuota>(request)));
  cluster.print_result(describe_report(reply.report(), cluster.is_json()));
  return {};
}

// Reports the quotas that apply to the caller in `directory`.
Result<pb::GetQuotas::Reply> read_mounted_quotas(const std::string& directory,
                                                 const std::optional<pb::QuotaSubject>& subject) {
  pb::GetQuotas::Reply reply;
  RETURN_IF_ERROR(admin::read_mounted_message(directory, kQuotasAttribute, reply));
  if (!subject || subject->kind() == pb::QUOTA_KIND_DIRECTORY) return reply;
  for (const pb::QuotaReport& report : reply.reports()) {
    if (report.subject().kind() != subject->kind() ||
        report.subject().owner_id() != subject->owner_id())
      continue;
    pb::GetQuotas::Reply selected;
    *selected.add_reports() = report;
    return selected;
  }
  return make_error(
      ErrorCode::kAccessDenied,
      "without a key, only your own user and your groups with files or limits are shown");
}

Result<pb::GetQuotas::Reply> fetch_quotas(ClusterConnection& cluster, const QuotaOptions& options) {
  const std::string directory = options.directory.value_or(".");
  ASSIGN_OR_RETURN(const auto mounted, cluster.find_keyless_path(directory, FinalSymlink::kFollow));
  ASSIGN_OR_RETURN(const auto subject, parse_subject(cluster, options, /*resolves_path=*/!mounted));
  if (mounted) return read_mounted_quotas(directory, subject);
  pb::GetQuotas::Request request;
  if (subject) *request.mutable_subject() = *subject;
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  pb::GetQuotas::Reply quotas;
  while (true) {
    ASSIGN_OR_RETURN(const auto page,
                     add_directory_subject(
                         options, admin_client->call_with_credentials<pb::GetQuotas>(request)));
    quotas.mutable_reports()->MergeFrom(page.reports());
    if (!page.has_next()) return quotas;
    *request.mutable_start() = page.next();
  }
}

Status show_quotas(ClusterConnection& cluster, const QuotaOptions& options) {
  ASSIGN_OR_RETURN(const auto reply, fetch_quotas(cluster, options));
  Json quotas = Json::array();
  for (const pb::QuotaReport& report : reply.reports()) {
    quotas.push_back(describe_report(report, cluster.is_json()));
  }
  cluster.print_result({{"quotas", std::move(quotas)}});
  return {};
}

void add_subject_options(const ClientCommand<QuotaOptions>& target, size_t min_count) {
  CLI::Option_group& group = *target.command.add_option_group("Subject");
  group.require_option(min_count, 1);
  group.add_option("--user", target.options.user, "Name or id");
  group.add_option("--group", target.options.group, "Name or id");
  group.add_option("--directory", target.options.directory, "Everything below this directory");
}

}  // namespace

void add_quota_commands(CLI::App& app) {
  CLI::App& quota =
      *app.add_subcommand("quota", "Usage and limits of users, groups and directories");
  quota.require_subcommand(1);

  auto set = add_client_command(quota, "set", "Set limits; those not given stay", set_quota);
  add_subject_options(set, 1);
  CLI::App& limits = *set.command.add_option_group("Limits");
  limits.require_option(1, 2);
  add_size_option(limits, "--bytes", set.options.max_bytes, "Before mirroring; 0 for no limit");
  set.options.max_bytes = kUnchangedLimit;  // After the option has recorded its default for --help.
  limits.add_option("--files", set.options.max_file_count, "Inodes of any type; 0 for no limit")
      ->check(CLI::Range(int64_t{0}, std::numeric_limits<int64_t>::max()));

  add_subject_options(add_client_command(quota, "show", "Show usage and limits", show_quotas), 0);
}

}  // namespace leasefs::cli
