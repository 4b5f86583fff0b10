// Checks P4, I1, I2, I4, I5 and I9 on the frames of a run.
//
// The batches that clients send and the stripe records that metadata servers send determine every
// byte of every stripe version, so each READ reply and each file size is checked exactly.
#pragma once

#include "protocol/batch.h"
#include "protocol/layout.pb.h"
#include "protocol/stripe_record.h"
#include "protocol/ticket.h"
#include "simulation/checkers/coded_batches.h"
#include "simulation/checkers/frame_monitor.h"
#include "simulation/checkers/report.h"

namespace leasefs::simulation {

class ReplicaChecker {
 public:
  ReplicaChecker(FrameMonitor& monitor, Report& report, TicketKey ticket_key,
                 uint32_t mirror_count);

  // Checks the views and commit outcomes, whose stripe records are sent after the replies.
  void check_views_and_outcomes();

 private:
  using TransactionId = std::pair<LayoutId, uint64_t>;
  struct Batch {
    std::vector<Extent> extents;
    std::string bytes;
    std::set<const Node*> acknowledging_servers;
    std::set<uint32_t> acknowledged_shards;
  };
  struct Stripe {
    std::map<BatchId, Batch> batches;
    std::map<uint64_t, StripeRecord> records;  // By version.
    std::vector<StripeRecord> aborts;
    CodedBatches coded_batches;
  };
  struct View {
    uint64_t change_count;
    uint64_t size;
    std::vector<uint64_t> versions;

    auto operator<=>(const View&) const = default;
  };
  struct File {
    RedundancyScheme scheme;  // From its tickets, so the default for mirrors.
    std::map<uint32_t, Stripe> stripes;
    std::set<View> views;
    // The stripe and version of each commit record.
    std::map<TransactionId, std::map<uint32_t, uint64_t>> commits;
  };
  struct VisibleExtent {
    Extent extent;
    LayoutId layout_id;
    const char* bytes;
  };

  void observe_data_calls(FrameMonitor& monitor);
  void observe_metadata_calls(FrameMonitor& monitor);
  [[nodiscard]] FileId get_file_id(const std::string& ticket) const;
  void record_batch(const ObservedPart& part, const Buffer& payload);
  void record_fragment(const ObservedPart& part, const Buffer& payload);
  void record_update(FileId file_id, const pb::ReplicaUpdate& update);
  void record_commit_request(const pb::LayoutCommit::Request& request);
  void record_applied_commit(const pb::LayoutCommit::Request& request);
  void check_commit_record(FileId file_id, uint32_t stripe_index, const StripeRecord& record);
  void check_read(const ObservedCall& call, const pb::Read::Request& request,
                  const pb::Read::Reply& reply, const BufferList& payload);
  void check_view(FileId file_id, const View& view);
  // In ascending rank, so that later extents win. Nullopt if a record has not been observed.
  static std::optional<std::vector<VisibleExtent>> list_visible_extents(Stripe& stripe,
                                                                        uint64_t version);

  Report& report_;
  TicketKey ticket_key_;
  uint32_t mirror_count_;
  std::map<FileId, File> files_;
  std::set<uint64_t> requested_sizes_{0};
  std::map<ServerId, uint64_t> incarnations_;
  // Those for which some request has listed enough incarnations that were current when it was sent.
  std::set<TransactionId> eligible_transactions_;
  std::set<TransactionId> applied_transactions_;
  std::set<TransactionId> refused_transactions_;
};

}  // namespace leasefs::simulation
