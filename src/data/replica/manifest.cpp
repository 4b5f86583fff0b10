#include "data/replica/manifest.h"

#include <map>

#include "common/checksum.h"
#include "common/task_group.h"
#include "data/log/payload_reader.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

// Bounds the indexes that one pass over the extents encodes, and that are in memory together.
constexpr SizeLimit kMaxPassBytes{"segment index bytes per pass", 64 * kMiB, 1};
constexpr uint64_t kMaxIndexBytesPerExtent = 25;
constexpr uint64_t kMinIndexBytesPerExtent = 6;
constexpr size_t kMaxRunningManifestReadCount = 16;

struct SegmentContents {
  SegmentUse use;
  std::vector<BatchPointer> batches;

  [[nodiscard]] uint64_t estimate_index_bytes() const {
    uint64_t extent_count = use.extent_count;
    uint64_t stored_bytes = use.stored_bytes;
    for (const BatchPointer& batch : batches) {
      extent_count += batch->extents.size();
      stored_bytes += batch->payload->size;
    }
    return extent_count * kMaxIndexBytesPerExtent +
           stored_bytes / kChecksumChunkSize * sizeof(uint32_t);
  }
};
using ContentsMap = std::map<uint64_t, SegmentContents>;  // By start.
using IndexPointer = std::shared_ptr<const ExtentIndex>;

// Returns the segments that hold visible extents or uncommitted batches.
ContentsMap list_contents(const SegmentMap& segments, const ReplicaImage& image) {
  ContentsMap contents;
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    contents[get_segment_start(batch->payload)].batches.push_back(batch);
  }
  for (const auto& [start, segment] : segments) {
    const SegmentUse use = image.index->get_segment_use(start);
    if (use.extent_count > 0 || contents.contains(start)) contents[start].use = use;
  }
  return contents;
}

// Passes the batches and extents of each segment in `contents` to `get_encoder(start)`.
template <typename Function>
void encode_contents(const ContentsMap& contents, const ExtentIndex& index, Function get_encoder) {
  SegmentStarts starts;
  for (const auto& [start, segment] : contents) {
    starts.insert(start);
    for (const BatchPointer& batch : segment.batches) get_encoder(start).add_batch(*batch);
  }
  index.visit_segments(starts, [&](const StoredExtent& extent) {
    get_encoder(get_segment_start(extent.payload)).add_extent(extent);
  });
}

uint64_t estimate_extent_count(const ContentsMap& contents) {
  uint64_t byte_count = 0;
  for (const auto& [start, segment] : contents) byte_count += segment.estimate_index_bytes();
  return byte_count / kMaxIndexBytesPerExtent;
}

Task<Status> append_index(LogWriter& log, Result<EncodedPayload> encoded, PayloadPointer& payload) {
  CO_RETURN_IF_ERROR(encoded);
  CO_ASSIGN_OR_RETURN(payload, co_await log.append_payload({}, std::move(encoded->bytes),
                                                           std::move(encoded->chunk_checksums)));
  co_return Status();
}

// Sets the payloads of the segments of `contents` in `manifest`.
Task<Status> append_indexes(Storage& storage, LogWriter& log, IndexPointer index,
                            ContentsMap contents, Manifest& manifest) {
  const auto encoded = std::make_shared<std::map<uint64_t, Result<EncodedPayload>>>();
  const uint64_t extent_count = estimate_extent_count(contents);
  co_await storage.process_extents(extent_count, [encoded, index, contents = std::move(contents)] {
    std::map<uint64_t, ManifestEncoder> encoders;
    encode_contents(contents, *index, [&](uint64_t start) -> auto& { return encoders[start]; });
    for (auto& [start, encoder] : encoders) encoded->emplace(start, encoder.take_payload());
  });
  TaskGroup appends(storage.get_runtime());
  for (auto& [start, payload] : *encoded) {
    appends.spawn_task(append_index(log, std::move(payload), manifest.segments.at(start).payload));
  }
  co_return co_await appends.finish();
}

// Returns the manifest's own payload, which describes `contents`.
Task<Result<EncodedPayload>> encode_manifest(Storage& storage, ReplicaImage image,
                                             ContentsMap contents, const Manifest& manifest) {
  pb::Manifest message;
  *message.mutable_summary() = encode_summary(image.state.get_summary());
  for (const auto& [start, index] : manifest.segments) {
    pb::Manifest::LiveSegment& segment = *message.add_segments();
    segment.set_start(start);
    if (index.payload) *segment.mutable_index() = encode_location(*index.payload);
  }
  const auto encoded = std::make_shared<Result<EncodedPayload>>();
  const uint64_t extent_count = estimate_extent_count(contents) + manifest.segments.size();
  co_await storage.process_extents(
      extent_count, [encoded, index = std::move(image.index), contents = std::move(contents),
                     message = std::move(message)]() mutable {
        ManifestEncoder encoder(std::move(message));
        encode_contents(contents, *index, [&](uint64_t) -> auto& { return encoder; });
        *encoded = encoder.take_payload();
        // Otherwise the next change of the index might copy it.
        index = nullptr;
      });
  co_return std::move(*encoded);
}

}  // namespace

void Manifest::forget_revisions() {
  for (auto& [start, index] : segments) index.revision.reset();
}

Task<Result<Manifest>> append_manifest(Storage& storage, LogWriter& log, ReplicaImage image,
                                       uint64_t replay_position, const Manifest& previous,
                                       const SegmentStarts& evacuated) {
  Manifest manifest{.replay_position = std::max(replay_position, kFirstGroupPosition)};
  // This segment and later ones can still gain batches, so an index of them would become stale.
  const uint64_t first_open_start =
      find_segment(log.get_segments(), manifest.replay_position - 1)->id.start;
  ContentsMap own_contents = {{kNoSegment, {image.index->get_segment_use(kNoSegment)}}};
  std::vector<ContentsMap> passes;
  uint64_t pass_bytes = UINT64_MAX;
  for (auto& [start, contents] : list_contents(log.get_segments(), image)) {
    Manifest::SegmentIndex& index = manifest.segments[start] = {contents.use.revision};
    const auto last = previous.segments.find(start);
    if (start >= first_open_start) {
      own_contents.emplace(start, std::move(contents));
    } else if (last != previous.segments.end() && last->second.revision == index.revision &&
               last->second.payload &&
               !evacuated.contains(get_segment_start(last->second.payload))) {
      index.payload = last->second.payload;
    } else {
      if (pass_bytes >= storage.get_runtime().get_size_limit(kMaxPassBytes)) {
        passes.emplace_back();
        pass_bytes = 0;
      }
      pass_bytes += contents.estimate_index_bytes();
      passes.back().emplace(start, std::move(contents));
    }
  }
  for (ContentsMap& pass : passes) {
    CO_RETURN_IF_ERROR(
        co_await append_indexes(storage, log, image.index, std::move(pass), manifest));
  }
  CO_ASSIGN_OR_RETURN(EncodedPayload encoded,
                      co_await encode_manifest(storage, std::exchange(image, {}),
                                               std::move(own_contents), manifest));
  pb::LogEntry entry;
  entry.mutable_manifest()->set_replay_position(manifest.replay_position);
  CO_ASSIGN_OR_RETURN(const PayloadPointer payload,
                      co_await log.append_payload(std::move(entry), std::move(encoded.bytes),
                                                  std::move(encoded.chunk_checksums)));
  manifest.log_range = {payload->position, payload->position + payload->size};
  co_return manifest;
}

Task<Result<LoadedManifest>> ManifestLoader::load_manifest(const Group& group, int entry_index) {
  const pb::LogEntry& entry = group.descriptor.entries(entry_index);
  const uint64_t end_position = group.header.position;
  const auto& checksums = entry.chunk_checksums();
  const auto own_payload =
      std::make_shared<StoredPayload>(group.payload_positions[entry_index], entry.payload_size(),
                                      std::vector(checksums.begin(), checksums.end()), BlockTable(),
                                      find_segment(segments_, group.header.position));
  const auto messages = std::make_shared<std::vector<pb::Manifest>>(1);
  CO_RETURN_IF_ERROR(co_await read_message(own_payload, messages, 0));

  Manifest manifest{
      .replay_position = entry.manifest().replay_position(),
      .log_range = {own_payload->position, own_payload->position + own_payload->size}};
  std::vector<PayloadPointer> payloads;
  uint64_t byte_count = own_payload->size;
  for (const pb::Manifest::LiveSegment& segment : messages->front().segments()) {
    Manifest::SegmentIndex& index = manifest.segments[segment.start()];
    if (!segment.has_index()) continue;
    CO_ASSIGN_OR_RETURN(const auto payload, decode_location(segment.index(), end_position));
    if (const auto failed = failed_payloads_.find(payload->position);
        failed != failed_payloads_.end()) {
      co_return tl::unexpected(failed->second);
    }
    payload->segment = find_segment(segments_, payload->position);
    byte_count += payload->size;
    index.payload = payloads.emplace_back(payload);
  }
  messages->insert(messages->begin(), payloads.size(), {});
  TaskGroup reads(storage_.get_runtime(), kMaxRunningManifestReadCount);
  for (size_t i = 0; i < payloads.size(); ++i) {
    co_await reads.start_task(read_message(payloads[i], messages, i));
  }
  CO_RETURN_IF_ERROR(co_await reads.finish());

  const auto decoded = std::make_shared<Result<DecodedImage>>();
  co_await storage_.process_extents(byte_count / kMinIndexBytesPerExtent,
                                    [decoded, messages, segments = segments_, end_position] {
                                      *decoded = decode_image(std::exchange(*messages, {}),
                                                              segments, end_position);
                                    });
  CO_ASSIGN_OR_RETURN(DecodedImage result, std::move(*decoded));
  if (!result.has_missing_bytes) {
    for (auto& [start, index] : manifest.segments) {
      index.revision = result.image.index->get_segment_use(start).revision;
    }
  }
  co_return LoadedManifest{std::move(manifest), std::move(result.image), result.has_missing_bytes};
}

Task<Status> ManifestLoader::read_message(PayloadPointer payload, Messages messages, size_t index) {
  const auto file = co_await storage_.get_segment_pool().open_segment(payload->segment);
  CO_RETURN_IF_ERROR(file);
  const Result<Buffer> bytes = co_await storage_.await_operation(
      (*file)->read(payload->position - payload->segment->id.start, payload->size));
  const auto status = std::make_shared<Status>(bytes.map([](const Buffer&) {}));
  if (bytes) {
    co_await storage_.process_extents(
        payload->size / kMinIndexBytesPerExtent,
        [status, payload, bytes = *bytes, messages, index] {
          if (bytes.size() != payload->size ||
              !verify_chunk_checksums(bytes.get_view(), payload->chunk_checksums) ||
              !(*messages)[index].ParseFromArray(bytes.data(), bytes.size())) {
            *status = make_error(ErrorCode::kCorrupt, "invalid manifest or index at position {}",
                                 payload->position);
          }
        });
  }
  if (!*status) failed_payloads_.emplace(payload->position, status->error());
  co_return *status;
}

}  // namespace leasefs::data
