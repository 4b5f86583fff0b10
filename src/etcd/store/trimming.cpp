#include "etcd/store/trimming.h"

#include "etcd/store/keys.h"
#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

// etcd reads the values that it deletes, and an entry has between 50 bytes and 1 MiB. So the
// number of entries in a step follows the duration of the previous one.
constexpr uint64_t kMinStepEntryCount = 32;
constexpr uint64_t kMaxStepEntryCount = 1024;
constexpr Duration kTargetStepDuration = 25ms;
constexpr int64_t kStepChunkCount = 16;

// A range request with a limit would still visit every key, to count them.
Task<Result<uint64_t>> find_first_entry(EtcdClient& client, uint64_t last_index) {
  uint64_t low = 1;
  for (uint64_t high = last_index + 1; low < high;) {
    const uint64_t middle = low + (high - low) / 2;
    api::GetRange::Request request;
    request.set_key(get_entry_key(middle));
    request.set_omits_values(true);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call<api::GetRange>(request));
    if (reply.pairs().empty()) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  co_return low;
}

}  // namespace

Task<Status> trim_entries(EtcdClient& client, uint64_t last_index) {
  Runtime& runtime = client.get_runtime();
  CO_ASSIGN_OR_RETURN(uint64_t end_index, co_await find_first_entry(client, last_index));
  for (uint64_t entry_count = kMinStepEntryCount; end_index <= last_index;) {
    api::EraseRange::Request request;
    request.set_key(get_entry_key(end_index));
    end_index = std::min(end_index + entry_count, last_index + 1);
    request.set_end(get_entry_key(end_index));
    const LocalTime start_time = runtime.get_time();
    CO_RETURN_IF_ERROR(co_await client.call<api::EraseRange>(request));
    const bool is_fast = runtime.get_time() - start_time < kTargetStepDuration;
    entry_count = std::clamp(is_fast ? entry_count * 2 : entry_count / 2, kMinStepEntryCount,
                             kMaxStepEntryCount);
    co_await pause_after_request(runtime, start_time);
  }
  co_return {};
}

Task<Status> erase_chunks(EtcdClient& client, uint64_t first_index, uint64_t end_index,
                          api::Comparison condition) {
  api::GetRange::Request listing;
  listing.set_key(get_chunk_key(first_index, 0));
  listing.set_end(get_chunk_key(end_index, 0));
  listing.set_limit(kStepChunkCount);
  listing.set_omits_values(true);
  while (true) {
    const LocalTime start_time = client.get_runtime().get_time();
    CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call<api::GetRange>(listing));
    if (reply.pairs().empty()) co_return {};
    TransactionRequest erase{
        .conditions = {condition},
        .on_success = {make_erase(listing.key(), reply.pairs().rbegin()->key() + '\0')}};
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await run_transaction(client, erase));
    if (!outcome.has_succeeded) co_return {};
    co_await pause_after_request(client.get_runtime(), start_time);
  }
}

Task<Status> compact_revisions(EtcdClient& client) {
  api::GetRange::Request read;
  read.set_key(kHeadKey);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await client.call<api::GetRange>(read));
  api::Compact::Request request;
  request.set_revision(reply.header().revision() - 1);
  CO_RETURN_IF_ERROR(co_await client.call<api::Compact>(request));
  co_return {};
}

Task<> pause_after_request(Runtime& runtime, LocalTime start_time) {
  co_await sleep_for(runtime, runtime.get_time() - start_time);
}

}  // namespace leasefs::etcd
