#include "etcd/member/journal_check.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "etcd/store/keys.h"
#include "journal/format.h"

namespace leasefs::etcd {
namespace {

constexpr Duration kHeadReadTimeout = 2s;
constexpr Duration kPageReadTimeout = 30s;
// etcd limits a range by its key count only, so the count follows the size of the previous page.
constexpr uint64_t kVerifiedPageSize = 4 * kMiB;
constexpr uint64_t kMaxVerifiedPageKeyCount = 256;
// A compaction fails the reads at an earlier revision.
constexpr int kMaxVerificationCount = 3;

Task<Result<api::GetRange::Reply>> read_member_range(EtcdClient& client, size_t member_index,
                                                     api::GetRange::Request request) {
  const Duration timeout = request.revision() == 0 ? kHeadReadTimeout : kPageReadTimeout;
  co_return co_await client.call_member<api::GetRange>(member_index, request, timeout);
}

const api::KeyValue& get_only_pair(const api::GetRange::Reply& reply) {
  return reply.pairs().empty() ? api::KeyValue::default_instance() : reply.pairs(0);
}

// Damage gives kCorrupt.
class JournalVerifier {
 public:
  JournalVerifier(EtcdClient& client, size_t member_index, bool is_learner)
      : client_(client), member_index_(member_index), is_learner_(is_learner) {}

  // Fixes the revision of all later reads.
  Result<uint64_t> read_head() {
    ASSIGN_OR_RETURN(const auto head, read_range(kHeadKey));
    revision_ = head.header().revision();
    return parse_number(get_only_pair(head));
  }

  Status verify_keys(uint64_t last_index) {
    ASSIGN_OR_RETURN(const auto reply, read_range(kManifestKey));
    ASSIGN_OR_RETURN(const Manifest manifest, parse_manifest(get_only_pair(reply)));
    RETURN_IF_ERROR(verify_snapshot(manifest));
    return verify_entries(manifest.index(), last_index);
  }

 private:
  using KeyFunction = std::function<std::string(uint64_t)>;
  using ValueCheck = std::function<Status(uint64_t, const std::string&)>;

  Result<api::GetRange::Reply> read_range(std::string key, std::string end = {},
                                          int64_t limit = 0) {
    api::GetRange::Request request;
    request.set_key(std::move(key));
    request.set_end(std::move(end));
    request.set_limit(limit);
    request.set_revision(revision_);
    request.set_is_serializable(is_learner_ || revision_ != 0);
    return client_.get_runtime().run_task(read_member_range(client_, member_index_, request));
  }

  // Checks the value of each key from get_key(`first`) to before get_key(`end`).
  Status verify_values(uint64_t first, uint64_t end, const KeyFunction& get_key,
                       const ValueCheck& check_value) {
    for (uint64_t key_count = 1; first < end;) {
      const uint64_t page_end = first + std::min(key_count, end - first);
      ASSIGN_OR_RETURN(const auto page, read_range(get_key(first), get_key(page_end)));
      uint64_t max_size = 0;
      for (const api::KeyValue& pair : page.pairs()) {
        if (pair.key() != get_key(first)) break;
        RETURN_IF_ERROR(check_value(first++, pair.value()));
        max_size = std::max(max_size, pair.value().size());
      }
      if (first < page_end) return make_error(ErrorCode::kCorrupt, "{} is missing", get_key(first));
      key_count = std::clamp<uint64_t>(kVerifiedPageSize / (max_size + 1), 1,
                                       std::min(4 * key_count, kMaxVerifiedPageKeyCount));
    }
    return {};
  }

  Status verify_snapshot(const Manifest& manifest) {
    uint32_t checksum = 0;
    RETURN_IF_ERROR(verify_values(
        0, manifest.chunk_count(),
        [&](uint64_t number) { return get_chunk_key(manifest.index(), number); },
        [&](uint64_t /*number*/, const std::string& chunk) {
          checksum = compute_crc32c(chunk, checksum);
          return Status();
        }));
    if (checksum == manifest.checksum()) return {};
    return make_error(ErrorCode::kCorrupt, "snapshot {} fails its checksum", manifest.index());
  }

  // Includes the entries before the snapshot that have not been trimmed.
  Status verify_entries(uint64_t snapshot_index, uint64_t last_index) {
    ASSIGN_OR_RETURN(const auto later,
                     read_range(get_entry_key(last_index + 1), get_entry_key(UINT64_MAX), 1));
    if (!later.pairs().empty() || last_index < snapshot_index) {
      return make_error(ErrorCode::kCorrupt, "{} is {}, which is too low", kHeadKey, last_index);
    }
    // Entry 1 of a restored journal does not decode; see journal::initialize_store().
    ASSIGN_OR_RETURN(const auto oldest,
                     read_range(get_entry_key(2), get_entry_key(snapshot_index + 1), 1));
    uint64_t first_index = snapshot_index + 1;
    if (const std::string& key = get_only_pair(oldest).key();
        !key.empty() && !absl::SimpleAtoi(key.substr(key.rfind('/') + 1), &first_index)) {
      return make_error(ErrorCode::kCorrupt, "the key {} is malformed", key);
    }
    return verify_values(first_index, last_index + 1, get_entry_key,
                         [](uint64_t index, const std::string& bytes) -> Status {
                           const Result<journal::Entry> entry = journal::decode_entry(bytes);
                           if (entry && entry->index() == index) return {};
                           return make_error(ErrorCode::kCorrupt, "entry {} is damaged", index);
                         });
  }

  EtcdClient& client_;
  const size_t member_index_;
  const bool is_learner_;
  int64_t revision_ = 0;
};

}  // namespace

Result<JournalCondition> verify_journal(EtcdClient& client, size_t member_index, bool is_learner) {
  for (int attempt_count = 1;; ++attempt_count) {
    JournalVerifier verifier(client, member_index, is_learner);
    const Result<uint64_t> last_index = verifier.read_head();
    const Status status =
        last_index.and_then([&](uint64_t index) { return verifier.verify_keys(index); });
    if (status) return JournalCondition{.is_intact = true, .last_index = *last_index};
    if (has_error(status, ErrorCode::kCorrupt)) {
      spdlog::error("the journal of the etcd member at {} is damaged: {}",
                    client.get_addresses()[member_index], status.error().message);
      return JournalCondition();
    }
    if (!last_index || attempt_count == kMaxVerificationCount) {
      return tl::unexpected(status.error());
    }
  }
}

Result<uint64_t> read_last_index(EtcdClient& client, size_t member_index) {
  const Result<uint64_t> index = JournalVerifier(client, member_index, false).read_head();
  return has_error(index, ErrorCode::kCorrupt) ? 0 : index;
}

}  // namespace leasefs::etcd
