// Writes frames to a non-blocking socket.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/uio.h>

#include "rpc/frame_codec.h"
#include "rpc/tls_session.h"

namespace leasefs::rpc {

// The large payload of a request is spliced: the socket refers to its pages instead of copying
// them. It is therefore retained until the reply proves that the peer has read it. See
// journal/zero-copy-sends.md. Must be used on one thread, which blocks SIGPIPE.
class FrameWriter {
 public:
  static constexpr size_t kMinSplicedSize = 128 * kKiB;

  // False if a page can hold several buffers, so that the pages of one cannot be replaced.
  static bool can_splice();

  FrameWriter() = default;
  FrameWriter(const FrameWriter&) = delete;
  ~FrameWriter();

  // Encrypts all later frames with `tls`, which must outlive their writes. Nothing is spliced then.
  void enable_tls(TlsSession& tls) { tls_ = &tls; }
  // The previous frames must be completely written. Leaves `frames` empty, with their capacity.
  void set_frames(std::vector<Frame>&& frames);
  // Returns true if all frames are written, and false if `socket` is full.
  Result<bool> write_frames(int socket);
  // Counts the bytes of frames. With TLS, they count once they are encrypted.
  [[nodiscard]] uint64_t get_written_bytes() const { return written_bytes_; }
  [[nodiscard]] size_t get_unsent_ciphertext_size() const { return unsent_ciphertext_.size(); }
  // To be called when the reply to `call_id` has arrived.
  void release_payload(uint64_t call_id) { spliced_payloads_.erase(call_id); }

 private:
  // Consecutive elements of `vectors_` that are written in the same way.
  struct VectorRange {
    size_t end_index = 0;
    bool is_spliced = false;
  };

  void add_vector(void* data, size_t size, bool is_spliced);
  Result<bool> write_encrypted_frames(int socket);
  // Keeps what `socket` does not take in unsent_ciphertext_, and returns false then.
  Result<bool> send_ciphertext(int socket, std::string& ciphertext, bool has_more);

  std::vector<Frame> frames_;
  std::vector<FrameHeader> headers_;
  std::vector<iovec> vectors_;
  std::vector<VectorRange> ranges_;
  size_t vector_index_ = 0;
  size_t range_index_ = 0;
  uint64_t written_bytes_ = 0;
  absl::flat_hash_map<uint64_t, BufferList> spliced_payloads_;  // By call id.
  TlsSession* tls_ = nullptr;
  std::string unsent_ciphertext_;
};

}  // namespace leasefs::rpc
