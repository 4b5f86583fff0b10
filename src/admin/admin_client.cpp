#include "admin/admin_client.h"

#include <algorithm>
#include <cstring>

#include "common/task_group.h"

namespace leasefs::admin {
namespace {

constexpr Duration kConnectTimeout = 10s;

}  // namespace

AdminClient::AdminClient(client::Context& context) : context_(context) {
  context_.get_runtime().run_locked([this] {
    link_ = std::make_unique<rpc::MetadataLink>(
        context_.get_runtime(), context_.get_network(),
        rpc::MetadataLink::Options{.addresses = context_.get_config().session.metadata_addresses});
  });
}

AdminClient::~AdminClient() {
  context_.get_runtime().run_locked([this] {
    channels_.clear();
    link_.reset();
  });
}

Status AdminClient::check_connection() {
  RETURN_IF_ERROR(context_.run_task(link_->call<pb::GetServers>({}, kConnectTimeout)));
  return {};
}

Result<pb::GetStatus::Reply> AdminClient::get_status(bool list_clients) {
  pb::GetStatus::Request request;
  request.set_list_clients(list_clients);
  ASSIGN_OR_RETURN(auto status, call<pb::GetStatus>(request));
  auto& servers = *status.mutable_data_servers();
  std::sort(servers.begin(), servers.end(), [](const auto& left, const auto& right) {
    return ::strverscmp(left.name().c_str(), right.name().c_str()) < 0;
  });
  return status;
}

Result<pb::DescribeLayout::Reply> AdminClient::describe_layout(pb::Location location) {
  pb::DescribeLayout::Request request;
  *request.mutable_location() = std::move(location);
  ASSIGN_OR_RETURN(auto layout, call_with_credentials<pb::DescribeLayout>(request));
  while (layout.has_more_holders() && !layout.holders().empty()) {
    request.set_first_layout_id(layout.holders().rbegin()->layout_id() + 1);
    ASSIGN_OR_RETURN(const auto page, call_with_credentials<pb::DescribeLayout>(request));
    if (page.attributes().file_id() != layout.attributes().file_id()) break;
    layout.mutable_holders()->MergeFrom(page.holders());
    layout.set_has_more_holders(page.has_more_holders());
  }
  return layout;
}

std::vector<Result<pb::DescribeLayout::Reply>> AdminClient::describe_layouts(
    std::span<const FileId> file_ids) {
  return context_.run_task(fetch_layouts(file_ids));
}

Task<std::vector<Result<pb::DescribeLayout::Reply>>> AdminClient::fetch_layouts(
    std::span<const FileId> file_ids) {
  std::vector<Result<pb::DescribeLayout::Reply>> results(file_ids.size());
  TaskGroup group(context_.get_runtime());
  for (size_t index = 0; index < file_ids.size(); ++index) {
    group.spawn_task(fetch_layout(file_ids[index], results[index]));
  }
  std::ignore = co_await group.finish();  // Each result has its own error.
  co_return results;
}

Task<Status> AdminClient::fetch_layout(FileId file_id, Result<pb::DescribeLayout::Reply>& result) {
  const client::SessionOptions& options = context_.get_config().session;
  pb::DescribeLayout::Request request;
  *request.mutable_context()->mutable_credentials() = options.credentials;
  request.mutable_location()->set_base_id(file_id);
  request.set_omit_holders(true);
  result = co_await link_->call<pb::DescribeLayout>(std::move(request), options.operation_timeout);
  co_return {};
}

Result<pb::AcceptLoss::Reply> AdminClient::accept_loss(pb::Location location) {
  return call_as_user<pb::AcceptLoss>(std::move(location));
}

rpc::Channel& AdminClient::get_channel(const std::string& address) {
  rpc::ChannelPointer& channel = channels_[address];
  if (!channel || !channel->is_open()) {
    channel = rpc::Channel::create(context_.get_runtime(), context_.get_network().connect(address),
                                   nullptr);
  }
  return *channel;
}

}  // namespace leasefs::admin
