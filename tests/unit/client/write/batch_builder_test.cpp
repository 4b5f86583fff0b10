#include "client/write/batch_builder.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "simulation/simulator.h"

namespace leasefs::client {
namespace {

RC_GTEST_PROP(BatchBuilderProperty, PayloadAndChecksumsAreRightWithAndWithoutCopies, ()) {
  simulation::Simulator simulator(1);
  simulation::Node& node = simulator.add_node("client");
  simulation::Random random(*rc::gen::arbitrary<uint64_t>());
  SendWindow window(node);
  WriteBuffer write_buffer(node, 64 * kMiB, window);
  BatchBuilder builder(write_buffer, [] {});
  std::vector<Buffer> sources;
  std::vector<std::string_view> adopted_pieces;
  PayloadCopies copies;
  std::string expected;
  for (uint64_t count = random.draw_integer(1, 12); count > 0; --count) {
    const Buffer source = sources.emplace_back(Buffer::copy_from(random.draw_bytes(32 * kKiB)));
    const std::string_view bytes =
        source.get_view().substr(random.draw_integer(0, 5000),
                                 random.draw_value<size_t>({1, 1000, 3992, 4096, 20'480, 25'001}));
    const bool has_owner = random.draw_boolean();
    builder.add_extent(expected.size(), bytes, 1, 1, copies, has_owner ? &source : nullptr);
    if (has_owner && bytes.size() >= source.size() / 2) adopted_pieces.push_back(bytes);
    expected += bytes;
    if (random.draw_boolean(0.3)) run_payload_copies(std::exchange(copies, {}));
  }
  run_payload_copies(copies);
  const pb::Batch batch = simulator.run_task(builder.encode_descriptor(node, {}), 1s);
  const BufferList payload = builder.take_payload();
  RC_ASSERT(concatenate_buffers(payload).get_view() == expected);
  RC_ASSERT(std::ranges::equal(batch.chunk_checksums(), compute_chunk_checksums(payload)));
  for (const Buffer& block : std::span(payload).first(payload.size() - 1)) {
    RC_ASSERT(block.size() % kBlockSize == 0U);
  }
  for (const std::string_view piece : adopted_pieces) {
    RC_ASSERT(std::ranges::any_of(payload, [&](const Buffer& block) {
      return block.data() >= piece.data() && block.data() < piece.data() + kBlockSize;
    }));
  }
}

}  // namespace
}  // namespace leasefs::client
