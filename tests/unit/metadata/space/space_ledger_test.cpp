#include "metadata/space/space_ledger.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace leasefs::metadata {
namespace {

constexpr ServerId kLedgerServerCount = 6;

StripePlacement draw_stripe_placement(std::mt19937& random) {
  std::array<ServerId, kLedgerServerCount> server_ids{};
  std::iota(server_ids.begin(), server_ids.end(), 1);
  std::ranges::shuffle(server_ids, random);
  StripePlacement stripe{.replicas = {{server_ids[0]}}};
  for (size_t index = 1; index < 3; ++index) {
    constexpr std::array kStates = {pb::REPLICA_IN_SYNC, pb::REPLICA_SYNCING, pb::REPLICA_RETIRED};
    stripe.replicas.push_back({server_ids.at(index), kStates.at(random() % kStates.size())});
  }
  return stripe;
}

SpaceLedger make_ledger(const File& file, const pb::SpaceAmount& amount) {
  SpaceLedger ledger;
  for (ServerId id = 1; id <= kLedgerServerCount; ++id) ledger.set_domain(id, id);
  ledger.add_grant(file, amount);
  return ledger;
}

TEST(SpaceLedgerTest, ChangedStripesGiveTheChargesOfANewLedger) {
  constexpr uint32_t kStripeCount = 5;
  std::mt19937 random(1);
  State state;
  File& file = state.files.emplace(
      2, File{.id = 2, .placement = {.scheme = RedundancyScheme::create_mirrored(2)}});
  std::vector<StripePlacement> stripes(kStripeCount);
  std::ranges::generate(stripes, [&] { return draw_stripe_placement(random); });
  file.placement.stripes = StripeMap(stripes);
  pb::SpaceAmount amount;
  amount.set_base_bytes(1000);
  amount.add_stripes(2);
  amount.add_extra_bytes(7);
  SpaceLedger ledger = make_ledger(file, amount);

  for (int round = 0; round < 500; ++round) {
    std::vector<Effects::ChangedStripe> changes;
    for (int count = 0; count < 2; ++count) {
      const uint32_t stripe = random() % kStripeCount;
      changes.push_back({file.id, stripe, file.placement.stripes[stripe]});
      file.placement.stripes.set_stripe(stripe, draw_stripe_placement(random));
    }
    ledger.update_placements(state, changes);
    const SpaceLedger expected = make_ledger(file, amount);
    for (ServerId id = 1; id <= kLedgerServerCount; ++id) {
      ASSERT_EQ(ledger.get_server(id).granted_bytes, expected.get_server(id).granted_bytes);
      ASSERT_EQ(ledger.get_server(id).charged_replica_count,
                expected.get_server(id).charged_replica_count);
      ASSERT_EQ(ledger.find_file(file.id)->get_target_count(id),
                expected.find_file(file.id)->get_target_count(id));
    }
  }
}

}  // namespace
}  // namespace leasefs::metadata
