// Decides which replicas of written files leave a data server that is slower than the others,
// whatever the cause: its disk, its link, its processor or repeated pauses.
#pragma once

#include <functional>
#include <map>
#include <span>

#include "metadata/placement/replica_lag.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// A server's *lost time* is what it has needed for its bytes, less what the other servers would
// have needed in its place. It grows only while writes wait for the server and its replicas lag.
// Once it exceeds the time that a move costs, the server keeps only the share of the replicas that
// its mean rate since the first loss supports. So a needless move costs at most as much as the
// slowness has already cost.
//
// While most servers are idle and writes still wait for one, its lag is what the writers have yet
// to wait. If a copy is faster, its lagging replicas move at once. See journal/slow-servers.md.
class SlowServerDetector {
 public:
  // Asks for the replacement of the server's replica of a stripe.
  using Callback = std::function<void(FileId, uint32_t stripe, ServerId)>;

  SlowServerDetector(Term& term, DataServers& servers, Callback on_move);

 private:
  // The period since a server's lost time was last 0.
  struct Episode {
    double lost_seconds = 0;
    double byte_count = 0;
    double reference_byte_count = 0;  // What the median server can receive in the same time.
    double gap_seconds = 0;           // Since a transfer last ended.
    // A transfer counts only once it is complete, so lost_seconds may be too high by this much.
    double error_seconds = 0;
    // The share of the reference rate below which the server loses time, as of its last lag.
    double required_share = 0;
  };
  struct Account {
    WriteActivity::Progress progress;  // As of the last check.
    Episode episode;
    double tail_seconds = 0;  // For how long it has lagged while most servers were idle.
  };
  struct Suspect {
    const RegisteredServer* server = nullptr;
    ServerLag lag;
    Episode episode;
    bool is_tail = false;  // The writers wait for this server, while most others are idle.
  };
  using StripeSet = absl::btree_set<std::pair<FileId, uint32_t>>;

  Task<> check_periodically();
  // Returns the median capacity in bytes per second, or 0 if no server has had writes.
  [[nodiscard]] double compute_reference_rate() const;
  [[nodiscard]] bool are_most_servers_idle(double reference_rate) const;
  // Returns the servers that are losing time, or that the writers wait for.
  std::vector<Suspect> update_accounts(double reference_rate);
  // Judges the suspects of a failure domain together if they are most of it, and otherwise each.
  void relieve_servers(std::vector<Suspect> suspects, double reference_rate);
  // Returns what the servers outside a domain lose by chance or by congestion.
  [[nodiscard]] double estimate_noise_seconds(uint32_t domain_index) const;
  void judge_group(std::span<Suspect> group, double reference_rate, StripeSet& moved_stripes);
  // True if further verdicts on `group` would make too many servers count as slow.
  [[nodiscard]] bool suggests_congestion(std::span<const Suspect> group) const;
  // Moves the replicas with the largest lags, until the rest takes less time than their copies.
  // Returns false if nothing moves.
  bool relieve_tail(const Suspect& suspect, double reference_rate, StripeSet& moved_stripes);
  void record_verdict(const Suspect& suspect, double relative_rate, double lost_seconds,
                      size_t moved_count);
  // Adds to `moved_stripes`, and skips the stripes that it holds.
  void relieve_server(Suspect& suspect, double relative_rate, double reference_rate,
                      StripeSet& moved_stripes);

  Term& term_;
  DataServers& servers_;
  Callback on_move_;
  std::map<ServerId, Account> accounts_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
