#include "metadata/activity/activity_service.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

constexpr Duration kCleanupInterval = 1min;

// Prometheus rejects a whole page for one label value that is not UTF-8.
std::string make_printable(const std::string& text) {
  return std::ranges::all_of(text, absl::ascii_isprint) ? text : absl::CHexEscape(text);
}

void add_rates(const pb::CallTotals& calls, Duration interval, pb::GetActivity::Calls& sum) {
  const auto get_rate = [&](uint64_t count) {
    return static_cast<double>(count) / convert_to_seconds(interval);
  };
  sum.set_calls_per_second(sum.calls_per_second() + get_rate(calls.call_count()));
  sum.set_bytes_per_second(sum.bytes_per_second() + get_rate(calls.byte_count()));
  sum.set_concurrency(sum.concurrency() + get_rate(calls.duration_ns()) / std::nano::den);
  sum.set_max_duration_ns(std::max(sum.max_duration_ns(), calls.max_duration_ns()));
}

void add_write_waits(const pb::WriteWaitTotals& totals, Metrics& metrics) {
  if (!pb::WriteWaitReason_IsValid(totals.reason())) return;
  const prometheus::Labels labels{
      {"reason", absl::AsciiStrToLower(
                     absl::StripPrefix(pb::WriteWaitReason_Name(totals.reason()), "WAIT_"))}};
  metrics.write_waits.Add(labels).Increment(static_cast<double>(totals.wait_count()));
  metrics.write_wait_seconds.Add(labels).Increment(static_cast<double>(totals.duration_ns()) /
                                                   std::nano::den);
}

}  // namespace

ActivityService::ActivityService(Term& term)
    : term_(term),
      tables_{ActivityTable(term.metrics.client_activity), ActivityTable(term.metrics.job_activity),
              ActivityTable(term.metrics.user_activity), ActivityTable(term.metrics.job_activity)} {
  // A series that appears only with its first increase would hide that increase from rate().
  for (int reason = 0; reason < pb::WriteWaitReason_ARRAYSIZE; ++reason) {
    pb::WriteWaitTotals totals;
    totals.set_reason(static_cast<pb::WriteWaitReason>(reason));
    add_write_waits(totals, term.metrics);
  }
  scope_.spawn(remove_idle_entries());
}

void ActivityService::add_report(const Caller& caller, const pb::ActivityReport& report,
                                 bool is_final) {
  const LocalTime now = term_.runtime.get_time();
  // A short program stays visible for as long as the time between two renewals.
  const Duration renewal_interval = term_.options.lease / 4;
  if (report.entries().empty()) {
    if (LatestReport* latest = find_value(latest_reports_, caller.client_id)) {
      latest->expiry_time = std::min(latest->expiry_time, is_final ? now + renewal_interval : now);
    }
    return;
  }
  LatestReport& latest = latest_reports_[caller.client_id];
  if (report.sequence() <= latest.sequence) return;
  latest.sequence = report.sequence();
  latest.interval =
      std::max(Duration(report.interval_ns()), is_final ? renewal_interval : Duration(1ms));
  latest.expiry_time = now + (is_final ? renewal_interval : term_.options.lease);
  latest.entries.clear();
  for (const pb::WriteWaitTotals& totals :
       report.write_waits() | std::views::take(pb::WriteWaitReason_ARRAYSIZE)) {
    add_write_waits(totals, term_.metrics);
  }

  const std::string& client_name = term_.state.clients.at(caller.client_id).identity.name();
  const std::string host_name = make_printable(client_name.substr(0, client_name.rfind(':')));
  const std::optional<uint32_t> key_user_id = caller.channel->get_peer().user_id;
  for (const pb::ActivityReport::Entry& reported : report.entries()) {
    if (latest.entries.size() > kMaxActivityEntryCount) break;
    if (std::cmp_less(reported.calls_size(), kCallKindCount)) continue;
    Entry& entry = latest.entries.emplace_back();
    entry.calls.Add(reported.calls().begin(), reported.calls().begin() + kCallKindCount);
    const std::string user_id = key_user_id || reported.has_user_id()
                                    ? std::to_string(key_user_id.value_or(reported.user_id()))
                                    : ActivityTable::kOverflowName;
    entry.row_names[pb::GROUPING_CLIENT] = host_name;
    entry.row_names[pb::GROUPING_JOB] =
        reported.has_user_id() ? make_printable(reported.job().substr(0, kMaxJobNameLength))
                               : ActivityTable::kOverflowName;
    entry.row_names[pb::GROUPING_USER] = user_id;
    entry.row_names[kUserJobTableIndex] = user_id + ":" + entry.row_names[pb::GROUPING_JOB];
    for (size_t index = 0; index < kTableCount; ++index) {
      tables_[index].add_calls(entry.row_names[index], user_id, reported, now);
    }
  }
}

Result<pb::GetActivity::Reply> ActivityService::get_activity(
    const Caller& caller, const pb::GetActivity::Request& request) {
  if (!pb::ActivityGrouping_IsValid(request.grouping())) {
    return make_error(ErrorCode::kInvalidArgument, "grouping {} is outside 0 to {}",
                      static_cast<int>(request.grouping()), kGroupingCount - 1);
  }
  const std::optional<uint32_t> key_user_id = caller.channel->get_peer().user_id;
  if (key_user_id && request.grouping() == pb::GROUPING_CLIENT) {
    return make_error(ErrorCode::kNotPermitted, "a per-user key cannot list client machines");
  }
  struct OutputRow {
    pb::GetActivity::Row* row = nullptr;
    ClientId last_client_id = 0;
  };
  pb::GetActivity::Reply reply;
  absl::flat_hash_map<std::string, OutputRow> output_rows;
  const bool is_by_user_job = key_user_id && request.grouping() == pb::GROUPING_JOB;
  const size_t table_index =
      is_by_user_job ? kUserJobTableIndex : static_cast<size_t>(request.grouping());
  for (const auto& [name, table_row] : tables_[table_index].get_rows()) {
    // The overflow row sums the calls of several users.
    if (key_user_id && (table_row.user_id != std::to_string(*key_user_id) ||
                        name == ActivityTable::kOverflowName)) {
      continue;
    }
    pb::GetActivity::Row& row = *reply.add_rows();
    row.set_name(is_by_user_job ? name.substr(name.find(':') + 1) : name);
    row.set_user_id(table_row.user_id);
    for (const auto& totals : table_row.totals) row.add_calls()->set_total_bytes(totals.byte_count);
    output_rows[name].row = &row;
  }
  const LocalTime now = term_.runtime.get_time();
  for (const auto& [client_id, report] : latest_reports_) {
    if (report.expiry_time <= now) continue;
    for (const Entry& entry : report.entries) {
      OutputRow* output = find_value(output_rows, entry.row_names[table_index]);
      if (output == nullptr) continue;
      if (std::exchange(output->last_client_id, client_id) != client_id) {
        output->row->set_client_count(output->row->client_count() + 1);
      }
      for (int kind = 0; kind < entry.calls.size(); ++kind) {
        add_rates(entry.calls[kind], report.interval, *output->row->mutable_calls(kind));
      }
    }
  }
  return reply;
}

void ActivityService::update_metrics() {
  for (size_t grouping = 0; grouping < kGroupingCount; ++grouping) {
    tables_[grouping].update_metrics(term_.runtime.get_time());
  }
}

Task<> ActivityService::remove_idle_entries() {
  while (true) {
    co_await sleep_for(term_.runtime, kCleanupInterval);
    const LocalTime now = term_.runtime.get_time();
    for (ActivityTable& table : tables_) table.remove_idle_rows(now);
    absl::erase_if(latest_reports_, [&](const auto& entry) {
      return entry.second.expiry_time + kCleanupInterval < now;
    });
  }
}

}  // namespace leasefs::metadata
