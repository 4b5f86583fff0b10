#include "protocol/compression/piece_map.h"

#include <algorithm>

namespace leasefs {
namespace {

struct Piece {
  size_t output_offset = 0;
  uint32_t length = 0;
  std::string_view source;  // The bytes themselves, or their whole compressed block.
  uint32_t block_size = 0;  // The original size of that block, or 0.
  uint32_t offset_in_block = 0;

  [[nodiscard]] bool is_whole_block() const { return length == block_size; }
};

Result<std::vector<Piece>> decode_pieces(const pb::PieceMap& map, std::string_view payload,
                                         size_t original_size) {
  const auto make_map_error = [&](int index) {
    return make_error(ErrorCode::kCorrupt,
                      "malformed piece map at piece {} of {}, for {} original bytes", index,
                      map.lengths_size(), original_size);
  };
  const int piece_count = map.lengths_size();
  if (map.block_numbers_size() != piece_count || map.offsets_size() != piece_count) {
    return make_map_error(0);
  }
  std::vector<std::string_view> blocks;
  std::vector<Piece> pieces;
  size_t output_offset = 0;
  for (int index = 0; index < piece_count; ++index) {
    const size_t number = map.block_numbers(index);
    Piece piece{.output_offset = output_offset, .length = map.lengths(index)};
    output_offset += piece.length;
    if (piece.length == 0 || output_offset > original_size || number > blocks.size() + 1 ||
        std::cmp_greater(number, map.stored_sizes_size())) {
      return make_map_error(index);
    }
    if (number == 0 || number > blocks.size()) {
      const size_t size = number == 0 ? piece.length : map.stored_sizes(number - 1);
      if (size > payload.size()) return make_map_error(index);
      piece.source = payload.substr(0, size);
      payload.remove_prefix(size);
      if (number > 0) blocks.push_back(piece.source);
    }
    if (number > 0) {
      piece.source = blocks[number - 1];
      piece.offset_in_block = map.offsets(index);
      ASSIGN_OR_RETURN(piece.block_size, get_original_size(piece.source));
      if (piece.source.size() >= piece.block_size ||
          uint64_t{piece.offset_in_block} + piece.length > piece.block_size) {
        return make_map_error(index);
      }
    }
    pieces.push_back(piece);
  }
  if (output_offset != original_size || !payload.empty()) return make_map_error(piece_count);
  return pieces;
}

// Decompresses each block once.
Status write_pieces(std::vector<Piece> pieces, char* output) {
  std::ranges::sort(pieces, {}, [](const Piece& piece) { return piece.source.data(); });
  std::vector<char> block;
  const char* block_source = nullptr;
  for (const Piece& piece : pieces) {
    char* target = output + piece.output_offset;
    if (piece.block_size == 0) {
      piece.source.copy(target, piece.length);
    } else if (piece.is_whole_block()) {
      RETURN_IF_ERROR(decompress_block(piece.source, {target, piece.length}));
    } else {
      if (std::exchange(block_source, piece.source.data()) != piece.source.data()) {
        block.resize(piece.block_size);
        RETURN_IF_ERROR(decompress_block(piece.source, block));
      }
      std::copy_n(block.data() + piece.offset_in_block, piece.length, target);
    }
  }
  return {};
}

}  // namespace

Result<Buffer> expand_pieces(const pb::PieceMap& map, std::string_view payload,
                             size_t original_size) {
  ASSIGN_OR_RETURN(std::vector<Piece> pieces, decode_pieces(map, payload, original_size));
  Buffer output = Buffer::allocate(original_size);
  RETURN_IF_ERROR(write_pieces(std::move(pieces), output.data()));
  return output;
}

Result<CompressedPayload> repack_pieces(const pb::PieceMap& map, std::string_view payload,
                                        size_t original_size) {
  ASSIGN_OR_RETURN(const std::vector<Piece> pieces, decode_pieces(map, payload, original_size));
  std::vector<Piece> other_pieces = pieces;
  std::erase_if(other_pieces, std::mem_fn(&Piece::is_whole_block));
  const Buffer expanded = Buffer::allocate(original_size);
  RETURN_IF_ERROR(write_pieces(std::move(other_pieces), expanded.data()));
  PayloadCompressor compressor(original_size);
  size_t offset = 0;
  for (const Piece& piece : pieces) {
    if (!piece.is_whole_block()) continue;
    compressor.append_bytes(expanded.get_view().substr(offset, piece.output_offset - offset));
    compressor.append_stored_block(piece.source, piece.length);
    offset = piece.output_offset + piece.length;
  }
  compressor.append_bytes(expanded.get_view().substr(offset));
  return compressor.take_payload();
}

}  // namespace leasefs
