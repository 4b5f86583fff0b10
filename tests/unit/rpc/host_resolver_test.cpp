#include "rpc/host_resolver.h"

#include <gtest/gtest.h>

#include <future>

namespace leasefs::rpc {
namespace {

using Endpoints = HostResolver::Endpoints;

TEST(HostResolverTest, LastEndpointsServeWhileALookupIsSlowAndAfterItHasFailed) {
  const Endpoints expected = {{asio::ip::address_v4::loopback(), 1}};
  std::promise<void> failure;
  int lookup_count = 0;
  const auto resolver =
      std::make_shared<HostResolver>([&, failure_signal = failure.get_future().share()](
                                         const auto&, const auto&) -> Result<Endpoints> {
        if (++lookup_count == 1) return expected;
        failure_signal.wait();
        return make_error(ErrorCode::kDisconnected, "no reply");
      });
  std::vector<std::future<Result<Endpoints>>> results;
  const auto resolve_name = [&] {
    const auto promise = std::make_shared<std::promise<Result<Endpoints>>>();
    results.push_back(promise->get_future());
    return resolver->resolve_address("name:1",
                                     [promise](const auto& result) { promise->set_value(result); });
  };
  EXPECT_TRUE(resolve_name().empty());
  results[0].wait();
  EXPECT_EQ(resolve_name(), expected);
  EXPECT_EQ(resolve_name(), expected);
  failure.set_value();
  for (auto& result : results) EXPECT_EQ(result.get().value_or(Endpoints()), expected);
  EXPECT_EQ(lookup_count, 2);
}

}  // namespace
}  // namespace leasefs::rpc
