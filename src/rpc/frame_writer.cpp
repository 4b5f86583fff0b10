#include "rpc/frame_writer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <climits>

#include "common/buffer_pool.h"
#include "common/io_vectors.h"

namespace leasefs::rpc {
namespace {

// Stays in the cache until it is sent, and bounds the memory of a connection with a full socket.
constexpr size_t kCiphertextBatchSize = 128 * kKiB;

// Returns the number of bytes sent, or a negated error number.
ssize_t send_vectors(int socket, std::span<iovec> vectors, bool has_more) {
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = sendmsg(socket, &message, has_more ? MSG_MORE : 0);
  return size < 0 ? -errno : size;
}

// Carries page references from memory to a socket. It is empty between calls, so all sockets of a
// thread share it.
class SplicePipe {
 public:
  SplicePipe() = default;
  SplicePipe(const SplicePipe&) = delete;
  ~SplicePipe() {
    for (const int descriptor : {ends_[0], ends_[1], null_device_}) {
      if (descriptor >= 0) close(descriptor);
    }
  }

  // Returns the same as send_vectors().
  ssize_t splice_vectors(int socket, std::span<iovec> vectors, bool has_more) {
    const bool is_open = ends_[0] >= 0 || open_pipe();
    const ssize_t piped_size =
        is_open ? vmsplice(ends_[1], vectors.data(), vectors.size(), SPLICE_F_NONBLOCK) : -1;
    // The process has no free descriptor, or its container forbids vmsplice().
    if (piped_size < 0) return send_vectors(socket, vectors, has_more);

    ssize_t total_size = 0;
    for (const iovec& vector : vectors) total_size += vector.iov_len;
    const ssize_t size = splice(ends_[0], nullptr, socket, nullptr, piped_size,
                                has_more || piped_size < total_size ? SPLICE_F_MORE : 0);
    const ssize_t result = size < 0 ? -errno : size;
    if (size < piped_size) discard_bytes(piped_size - std::max<ssize_t>(size, 0));
    return result;
  }

 private:
  // The pipes of a user share a limit, beyond which all its new pipes shrink. It does not bind
  // root, as which mounts and servers usually run.
  bool open_pipe() {
    constexpr int kLargePipeSize = kMiB;
    if (pipe2(ends_.data(), O_CLOEXEC | O_NONBLOCK) != 0) return false;
    if (geteuid() == 0) null_device_ = open("/dev/null", O_WRONLY | O_CLOEXEC);
    if (null_device_ >= 0) fcntl(ends_[1], F_SETPIPE_SZ, kLargePipeSize);
    return true;
  }

  // For what a full socket has not taken. A large pipe drops it without a copy.
  void discard_bytes(ssize_t size) const {
    size -= std::max<ssize_t>(
        null_device_ < 0 ? 0 : splice(ends_[0], nullptr, null_device_, nullptr, size, 0), 0);
    if (size == 0) return;
    LEASEFS_CHECK(read(ends_[0], std::make_unique_for_overwrite<char[]>(size).get(), size) == size);
  }

  std::array<int, 2> ends_{-1, -1};
  int null_device_ = -1;
};

}  // namespace

bool FrameWriter::can_splice() {
  return getpagesize() == kBlockSize;
}

// A closed socket may still transmit these pages, which must not hold other data by then.
FrameWriter::~FrameWriter() {
  for (const auto& [call_id, payload] : spliced_payloads_) {
    for (const Buffer& buffer : payload) {
      if (!buffer.empty()) replace_pages_on_release(buffer.data());
    }
  }
}

void FrameWriter::set_frames(std::vector<Frame>&& frames) {
  frames_.swap(frames);
  headers_.clear();
  headers_.reserve(frames_.size());
  vectors_.clear();
  ranges_.clear();
  vector_index_ = range_index_ = 0;
  for (Frame& frame : frames_) {
    add_vector(&headers_.emplace_back(encode_frame_header(frame)), sizeof(FrameHeader), false);
    add_vector(frame.body.data(), frame.body.size(), false);
    add_vector(frame.part_sizes.data(), encode_part_sizes(frame).size(), false);
    const size_t min_part_size = frame.part_sizes.empty() ? get_total_size(frame.payload)
                                                          : std::ranges::min(frame.part_sizes);
    const bool is_spliced = tls_ == nullptr && frame.kind == FrameKind::kRequest &&
                            min_part_size >= kMinSplicedSize && can_splice() &&
                            spliced_payloads_.emplace(frame.call_id, frame.payload).second;
    for (const Buffer& buffer : frame.payload) add_vector(buffer.data(), buffer.size(), is_spliced);
  }
}

void FrameWriter::add_vector(void* data, size_t size, bool is_spliced) {
  if (size == 0) return;
  vectors_.push_back({data, size});
  if (ranges_.empty() || ranges_.back().is_spliced != is_spliced) ranges_.emplace_back();
  ranges_.back() = {vectors_.size(), is_spliced};
}

Result<bool> FrameWriter::send_ciphertext(int socket, std::string& ciphertext, bool has_more) {
  iovec vector{ciphertext.data(), ciphertext.size()};
  const ssize_t result = send_vectors(socket, {&vector, 1}, has_more);
  if (result < 0 && result != -EAGAIN) {
    return make_system_error(static_cast<int>(-result), "cannot send");
  }
  ciphertext.substr(std::max<ssize_t>(result, 0)).swap(unsent_ciphertext_);
  return unsent_ciphertext_.empty();
}

Result<bool> FrameWriter::write_encrypted_frames(int socket) {
  thread_local std::string batch;
  while (!unsent_ciphertext_.empty() || vector_index_ < vectors_.size()) {
    const bool is_new_batch = unsent_ciphertext_.empty();
    if (is_new_batch) {
      batch.clear();
      const std::span vectors = std::span(vectors_).subspan(vector_index_);
      ASSIGN_OR_RETURN(const size_t size,
                       tls_->encrypt_vectors(vectors, kCiphertextBatchSize, batch));
      written_bytes_ += size;
      vector_index_ += advance_vectors(vectors, size);
    }
    ASSIGN_OR_RETURN(const bool is_sent,
                     send_ciphertext(socket, is_new_batch ? batch : unsent_ciphertext_,
                                     vector_index_ < vectors_.size()));
    if (!is_sent) return false;
  }
  frames_.clear();
  return true;
}

Result<bool> FrameWriter::write_frames(int socket) {
  if (tls_ != nullptr) return write_encrypted_frames(socket);
  thread_local SplicePipe pipe;
  while (vector_index_ < vectors_.size()) {
    if (vector_index_ == ranges_[range_index_].end_index) ++range_index_;
    const VectorRange& range = ranges_[range_index_];
    const std::span vectors(&vectors_[vector_index_],
                            std::min<size_t>(range.end_index - vector_index_, IOV_MAX));
    const bool has_more = vector_index_ + vectors.size() < vectors_.size();
    const ssize_t result = range.is_spliced ? pipe.splice_vectors(socket, vectors, has_more)
                                            : send_vectors(socket, vectors, has_more);
    if (result == -EAGAIN) return false;
    if (result < 0) return make_system_error(static_cast<int>(-result), "cannot send");
    written_bytes_ += result;
    vector_index_ += advance_vectors(vectors, result);
  }
  frames_.clear();
  return true;
}

}  // namespace leasefs::rpc
