// Raw READ and WRITE requests under a saved ticket, as from a client that ignores a recall.
#pragma once

#include "admin/admin_client.h"
#include "protocol/data.pb.h"

namespace leasefs::bench {

// Does not check the MAC.
LayoutId get_layout_id(const std::string& ticket);

// Thread-safe.
class TicketReplayer {
 public:
  // Finds a stripe of `path` for each data server that is up.
  static Result<TicketReplayer> create(admin::AdminClient& admin_client, const std::string& path);

  // Fails unless the server at `server_index`, modulo their number, serves a READ under `ticket`.
  // This shows that a later refusal is due to the fence.
  [[nodiscard]] Status check_admission(const std::string& ticket, size_t server_index) const;
  // Sends a READ and a WRITE to every server. Describes each outcome other than kFenced.
  [[nodiscard]] std::vector<std::string> replay_ticket(const std::string& ticket) const;
  [[nodiscard]] size_t get_request_count() const { return 2 * servers_.size(); }

 private:
  struct Server {
    std::string name;
    std::string address;
    uint32_t stripe;
    uint64_t offset;  // In the file; belongs to `stripe`.
  };
  template <typename M>
  using Call = admin::AdminClient::DataServerCall<M>;

  static Call<pb::Read> make_read(const Server& server, const std::string& ticket);
  static Call<pb::Write> make_write(const Server& server, const std::string& ticket);
  template <typename M>
  void require_fenced(std::string_view method_name, std::vector<Call<M>> calls,
                      std::vector<std::string>& violations) const;

  admin::AdminClient* admin_client_ = nullptr;
  std::vector<Server> servers_;
};

}  // namespace leasefs::bench
