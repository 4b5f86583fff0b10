// The files of one checkpoint, and one rank's part in writing and reading them.
#pragma once

#include "bench/checkpoint.h"
#include "bench/verifier.h"

namespace leasefs::bench {

// The samples that each rank records for one checkpoint.
inline constexpr const char* kOpenSample = "open_s";
inline constexpr const char* kWriteSample = "write_s";
inline constexpr const char* kCloseSample = "close_s";
inline constexpr const char* kClientSample = "client_s";
inline constexpr const char* kBytesSample = "bytes";
inline constexpr const char* kMachineSample = "machine";  // The first rank of its machine.
// The durations of single calls; for writes, of a random sample of them.
inline constexpr const char* kOpenCallSample = "open_call_s";
inline constexpr const char* kWriteCallSample = "write_call_s";
inline constexpr const char* kCloseCallSample = "close_call_s";
inline constexpr const char* kAnalysisReadSample = "analysis_read_s";

// Each file has a header, which its owner (a writer) writes twice, and a body that all writers
// share. Files have a temporary name until they are complete. Thread-safe.
class CheckpointFiles {
 public:
  // Not a multiple of a block, so that no record of the body is aligned.
  static constexpr uint64_t kHeaderSize = 1000;

  // The handles that a rank owns, by file index.
  using OwnedHandles = std::map<uint32_t, std::unique_ptr<FileHandle>>;

  CheckpointFiles(const Job& job, uint32_t writer_count, const CheckpointOptions& options);

  // One rank's view of one generation, which keeps that generation's content in memory.
  struct View {
    Rank& rank;
    uint32_t generation;
    std::shared_ptr<const FileContent> content = rank.get_content(generation);
  };

  // Creates the files that the rank owns, with a provisional header.
  [[nodiscard]] Result<OwnedHandles> create_files(const View& view) const;
  // Writes and commits the rank's part of every file. Leaves `owned_handles` open.
  [[nodiscard]] Status write_bodies(const View& view, const OwnedHandles& owned_handles) const;
  // Rewrites the headers, closes the files and gives them their final names.
  [[nodiscard]] Status publish_files(const View& view, const OwnedHandles& owned_handles) const;
  // Verifies every size and header, and the rank's part of the read decomposition.
  [[nodiscard]] Status verify_files(const View& view) const;
  // Makes small reads at Zipf-distributed offsets until the rank's barriers are released.
  [[nodiscard]] Status run_analysis_reads(const View& view) const;
  // Of one mirror. Needs a client configuration with operator rights.
  [[nodiscard]] Result<uint64_t> read_stored_bytes(Rank& rank, uint32_t generation) const;
  [[nodiscard]] Status remove_files(FileClient& client, uint32_t generation) const;

  [[nodiscard]] bool owns_files(const Rank& rank) const { return rank.get_index() < files_.size(); }

 private:
  struct File {
    uint64_t size;
    std::unique_ptr<AccessPattern> write_pattern;
    std::unique_ptr<AccessPattern> read_pattern;
  };

  [[nodiscard]] std::string get_path(uint32_t generation, uint32_t file_index) const;
  [[nodiscard]] ExpectedFile get_expected_file(const View& view, uint32_t file_index) const;
  [[nodiscard]] Result<uint64_t> write_body(const View& view, uint32_t file_index,
                                            FileHandle& handle) const;
  [[nodiscard]] Status verify_file(const View& view, uint32_t file_index, Verifier& verifier) const;

  CheckpointOptions options_;
  std::string directory_;
  uint64_t seed_;
  uint32_t writer_count_;
  uint32_t first_local_rank_;
  std::vector<File> files_;
};

}  // namespace leasefs::bench
