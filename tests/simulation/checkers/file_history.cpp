#include "simulation/checkers/file_history.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>
#include <span>

namespace leasefs::simulation {
namespace {

using Kind = Mutation::Kind;
using Mutations = std::vector<const Mutation*>;

bool has_data(const Mutation& mutation) {
  return mutation.kind == Kind::kWrite || mutation.kind == Kind::kAppend;
}

bool has_unknown_offset(const Mutation& mutation) {
  return mutation.kind == Kind::kAppend && mutation.call.end == kNever;
}

// Returns the bytes that `mutation` may set. A truncate sets those beyond the size to zero.
ByteRange get_range(const Mutation& mutation) {
  if (has_unknown_offset(mutation)) return kWholeFile;
  if (mutation.kind == Kind::kTruncate) return {mutation.offset, kMaxFileSize};
  return {mutation.offset, mutation.offset + mutation.bytes.size()};
}

ByteRange get_range(const Observation::Piece& piece) {
  return {piece.offset, piece.offset + piece.bytes.size()};
}

char get_byte(const Mutation& mutation, uint64_t offset) {
  if (mutation.kind == Kind::kTruncate) return 0;
  return mutation.bytes[mutation.kind == Kind::kAppend ? 0 : offset - mutation.offset];
}

// Returns true if `second` must take effect after `first`.
bool is_ordered_before(const Mutation& first, const Mutation& second) {
  if (first.call.start == second.call.start) return first.piece_index < second.piece_index;
  const bool needs_commit =
      has_data(second) && first.is_relaxed && first.call.session_id != second.call.session_id;
  return (has_data(first) && needs_commit ? first.commit_time : first.call.end) < second.call.start;
}

bool is_required(const Mutation& mutation, const Observation& observation) {
  if (!has_data(mutation)) return mutation.call.end < observation.view_time;
  if (mutation.commit_time < observation.view_time) return true;
  if (mutation.commit_time == kNever || mutation.call.end > observation.call.start) return false;
  const auto overlaps = [&](auto& piece) { return get_range(piece).overlaps(get_range(mutation)); };
  return observation.sees_uncommitted_writes ||
         (mutation.call.session_id == observation.call.session_id &&
          std::ranges::any_of(observation.pieces, overlaps));
}

// Returns the lowest and the highest size that the file may have.
std::pair<uint64_t, uint64_t> compute_size_bounds(const Mutations& started,
                                                  const Mutations& required) {
  const auto is_truncate = [](const Mutation* entry) { return entry->kind == Kind::kTruncate; };
  Mutations truncates;
  std::ranges::copy_if(started, std::back_inserter(truncates), is_truncate);
  uint64_t lowest = 0;
  for (const Mutation* mutation : required) {
    uint64_t size = mutation->offset + mutation->bytes.size();
    for (const Mutation* truncate : truncates) {
      if (!is_ordered_before(*truncate, *mutation)) size = std::min(size, truncate->offset);
    }
    lowest = std::max(lowest, size);
  }
  truncates.clear();
  std::ranges::copy_if(required, std::back_inserter(truncates), is_truncate);
  uint64_t highest = 0;
  uint64_t unknown_append_bytes = 0;
  for (const Mutation* mutation : started) {
    const auto follows = [&](const Mutation* other) {
      return is_ordered_before(*mutation, *other);
    };
    if (has_unknown_offset(*mutation)) {
      unknown_append_bytes += mutation->bytes.size();
    } else if (std::ranges::none_of(truncates, follows)) {
      highest = std::max(highest, mutation->offset + mutation->bytes.size());
    }
  }
  return {lowest, highest + unknown_append_bytes};
}

Mutations select_overlapping(const Mutations& mutations, ByteRange range) {
  Mutations selected;
  std::ranges::copy_if(mutations, std::back_inserter(selected),
                       [&](const Mutation* entry) { return get_range(*entry).overlaps(range); });
  return selected;
}

// Returns true if a read may have ended at `offset` because the file is incomplete, and the byte is
// a hole or lies in the hull of the lost writes.
bool may_be_lost(const Mutations& started, const Mutations& required, uint64_t offset) {
  ByteRange lost_hull;
  for (const Mutation* entry : started) {
    if (has_data(*entry) && entry->commit_time == kNever)
      lost_hull = lost_hull.get_hull(get_range(*entry));
  }
  if (lost_hull.is_empty()) return false;
  const ByteRange byte{offset, offset + 1};
  const Mutations overlapping = select_overlapping(started, byte);
  const auto is_saved = [&](const Mutation* write) {
    return has_data(*write) && std::ranges::all_of(overlapping, [&](const Mutation* other) {
             return has_data(*other) || other->call.end < write->call.start;
           });
  };
  return lost_hull.overlaps(byte) ||
         std::ranges::none_of(select_overlapping(required, byte), is_saved);
}

// Returns true if a handle that was opened at `open_time` must not read zeros in a range that all
// of `mutations` cover: one of them is committed or marked, and no truncate can have removed it.
bool has_marked_write(const Mutations& mutations, Tick open_time) {
  return std::ranges::any_of(mutations, [&](const Mutation* write) {
    return write->mark_time < open_time && std::ranges::all_of(
                                               mutations,
                                               [&](auto* other) {
                                                 return has_data(*other) ||
                                                        other->call.end < write->call.start;
                                               });
  });
}

// True if `observation` shows so many consecutive random bytes of `write` that no other mutation
// can be their source.
bool is_witnessed(const Mutation& write, const Observation& observation) {
  constexpr size_t kMinMatchLength = 8;
  for (const auto& piece : observation.pieces) {
    const ByteRange range =
        get_range(piece).intersect(get_range(write)).intersect({0, observation.min_size});
    size_t match_length = 0;
    for (uint64_t offset = range.offset; offset < range.end; ++offset) {
      const bool matches = piece.bytes[offset - piece.offset] == get_byte(write, offset);
      match_length = matches ? match_length + 1 : 0;
      if (match_length == kMinMatchLength) return true;
    }
  }
  return false;
}

// A read returns all or none of a commit, which holds a prefix of its handle's write calls.
void add_witnessed_commits(const Observation& observation, const Mutations& started,
                           Mutations& required) {
  std::map<uint64_t, const Mutation*> last_witnessed;  // By handle id.
  for (const Mutation* write : started) {
    if (write->kind == Kind::kWrite && !is_required(*write, observation) &&
        is_witnessed(*write, observation)) {
      last_witnessed[write->call.handle_id] = write;
    }
  }
  for (const Mutation* write : started) {
    const auto entry = last_witnessed.find(write->call.handle_id);
    if (entry == last_witnessed.end() || !has_data(*write) || is_required(*write, observation)) {
      continue;
    }
    const Tick witnessed_start = entry->second->call.start;
    if (write->call.end < witnessed_start ||
        (write->call.start == witnessed_start && write->is_atomic)) {
      required.push_back(write);
    }
  }
}

std::string format_call(const Call& call) {
  return fmt::format("tick {} (file {}, handle {})", call.start, call.file_id, call.handle_id);
}

std::string format_starts(const Mutations& mutations) {
  std::vector<Tick> starts;
  for (const Mutation* mutation : mutations) starts.push_back(mutation->call.start);
  return fmt::format("{}", starts);
}

}  // namespace

void FileHistory::add_commit(const Call& commit) {
  for (Mutation& mutation : mutations_) {
    if (mutation.call.handle_id == commit.handle_id && mutation.call.end < commit.start) {
      mutation.commit_time = std::min(mutation.commit_time, commit.end);
    }
  }
}

void FileHistory::add_mark(uint64_t handle_id, Tick time) {
  for (Mutation& mutation : mutations_) {
    if (has_data(mutation) && mutation.call.handle_id == handle_id && mutation.call.end != kNever) {
      mutation.mark_time = time;
    }
  }
}

void FileHistory::check_history(Report& report) const {
  std::set<FileId> file_ids;
  for (const Observation& observation : observations_) {
    file_ids.insert(observation.call.file_id);
    check_observation(observation, report);
  }
  if (file_ids.size() > removal_count_ + 1) {
    report.add_violation("P1: {} named the files {} with only {} removals", path_, file_ids,
                         removal_count_);
  }
  check_appends(report);
  check_locks(report);
}

void FileHistory::check_observation(const Observation& observation, Report& report) const {
  Mutations started;
  Mutations required;
  for (const Mutation& mutation : mutations_) {
    const FileId file_id = mutation.call.file_id;
    if (mutation.call.start > observation.call.end) break;
    if (file_id != 0 && file_id != observation.call.file_id) continue;
    started.push_back(&mutation);
    if (is_required(mutation, observation)) required.push_back(&mutation);
  }
  add_witnessed_commits(observation, started, required);
  report.increment_counter(observation.pieces.empty() ? "sizes checked" : "reads checked");
  const auto [lowest, highest] = compute_size_bounds(started, required);
  const bool may_be_short =
      observation.may_stop_at_lost_write && may_be_lost(started, required, observation.min_size);
  if ((observation.max_size < lowest && !may_be_short) || observation.min_size > highest) {
    report.add_violation("P3: {} at {} saw a size in [{}, {}], expected one in [{}, {}]", path_,
                         format_call(observation.call), observation.min_size, observation.max_size,
                         lowest, highest);
  }
  for (const auto& piece : observation.pieces) {
    check_piece(observation, piece, started, required, report);
  }
}

void FileHistory::check_piece(const Observation& observation, const Observation::Piece& piece,
                              const Mutations& started, const Mutations& required,
                              Report& report) const {
  const ByteRange range = get_range(piece).intersect({0, observation.min_size});
  if (range.is_empty()) return;
  const Mutations overlapping = select_overlapping(started, range);
  // The latest come first, because one of them overrides nearly every earlier mutation.
  Mutations required_in_range = select_overlapping(required, range);
  std::ranges::reverse(required_in_range);
  // The same mutations cover all bytes between two adjacent boundaries.
  std::set<uint64_t> boundaries{range.offset, range.end};
  for (const Mutation* mutation : overlapping) {
    const ByteRange overlap = get_range(*mutation).intersect(range);
    boundaries.insert({overlap.offset, overlap.end});
  }
  for (auto position = boundaries.begin(); *position != range.end; ++position) {
    const ByteRange part{*position, *std::next(position)};
    const Mutations overriding = select_overlapping(required_in_range, part);
    Mutations allowed = select_overlapping(overlapping, part);
    const bool is_marked = observation.call.end < acceptance_time_ &&
                           has_marked_write(allowed, observation.call.handle_id);
    if (is_marked) report.increment_counter("reads of marked writes checked");
    std::erase_if(allowed, [&](const Mutation* first) {
      return std::ranges::any_of(overriding,
                                 [&](auto* second) { return is_ordered_before(*first, *second); });
    });
    for (uint64_t offset = part.offset; offset < part.end; ++offset) {
      const char byte = piece.bytes[offset - piece.offset];
      const auto matches = [&](const Mutation* entry) { return get_byte(*entry, offset) == byte; };
      if ((byte == 0 && overriding.empty() && !is_marked) || std::ranges::any_of(allowed, matches))
        continue;
      Mutations sources = select_overlapping(overlapping, part);
      std::erase_if(sources, std::not_fn(matches));
      return report.add_violation(
          "P3: {} at {} read {} at offset {}, as written at ticks {}; expected one of ticks {}",
          path_, format_call(observation.call), static_cast<uint8_t>(byte), offset,
          format_starts(sources), format_starts(allowed));
    }
  }
}

void FileHistory::check_appends(Report& report) const {
  Mutations appends;
  for (const Mutation& mutation : mutations_) {
    if (mutation.kind == Kind::kAppend && mutation.commit_time != kNever) {
      appends.push_back(&mutation);
    }
  }
  for (size_t index = 0; index < appends.size(); ++index) {
    const Mutation& first = *appends[index];
    for (const Mutation* second : std::span(appends).subspan(index + 1)) {
      if (first.call.file_id != second->call.file_id ||
          !get_range(first).overlaps(get_range(*second))) {
        continue;
      }
      const auto is_between = [&](const Mutation& other) {
        return other.kind == Kind::kTruncate && other.call.end > first.call.start &&
               other.call.start < std::max(first.call.end, second->call.end);
      };
      if (std::ranges::any_of(mutations_, is_between)) continue;
      report.add_violation("P5: the appends to {} at {} and {} overlap", path_,
                           format_call(first.call), format_call(second->call));
    }
  }
}

void FileHistory::check_locks(Report& report) const {
  for (const LockInterval& first : lock_intervals_) {
    for (const LockInterval& second : lock_intervals_) {
      if (first.call.file_id == second.call.file_id && first.call.start < second.call.start &&
          second.call.start < first.call.end && first.range.overlaps(second.range) &&
          (first.is_exclusive || second.is_exclusive)) {
        report.add_violation("P5: conflicting locks on {} were granted at {} and {}", path_,
                             format_call(first.call), format_call(second.call));
      }
    }
  }
}

}  // namespace leasefs::simulation
