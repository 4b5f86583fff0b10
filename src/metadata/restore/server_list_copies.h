// Sends the list of data servers to each of them. See journal/bugs/restore-skips-added-servers.md.
#pragma once

#include <map>

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class ServerListCopies {
 public:
  ServerListCopies(Term& term, DataServers& servers);

  // Call it when the server has registered.
  void request_copy(ServerId server_id);

 private:
  struct Copy {
    bool is_outdated = false;
    bool is_sending = false;
  };

  void update_list();
  Task<> send_list(ServerId server_id);

  Term& term_;
  const DataServers& servers_;
  pb::SaveServerList::Request request_;
  std::map<ServerId, Copy> copies_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
