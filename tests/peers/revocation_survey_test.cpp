// What a historian defers and withholds when its gateways return from a silence.
#include "services/historian/server/revocation_survey.h"

#include <gmock/gmock.h>

#include "platform/configuration/revocation_message.h"

namespace stormmesh {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr EndpointId kPeerId = get_historian_id(1);

// The witnesses are the gateways 0 and 1, and a peer.
class RevocationSurveyTest : public testing::Test {
 protected:
  RevocationSurveyTest() {
    config.sites.assign(2, {.catalogue = {.is_gateway = true}});
    config.links = {{kPeerId, SocketAddress{}}, {0, SocketAddress{}}, {1, SocketAddress{}}};
    endpoint.set_peers(config.links);
    run_for(10, {0, 1, kPeerId});
  }

  void receive_message(EndpointId sender) {
    survey.record_message(now_us, sender, config);
    survey.advance(now_us, config, endpoint);
  }

  void receive_answer(EndpointId witness) {
    receive_message(witness);
    const std::vector<uint8_t> payload = encode_message(RevocationMessage{.is_answer = true});
    EXPECT_FALSE(survey.handle_answer({witness, Channel::kManagement, payload}, config));
  }

  // Each of `witnesses` answers in every round.
  void run_for(int64_t duration_s, const std::vector<EndpointId>& witnesses) {
    for (const int64_t end_us = now_us + duration_s * 1'000'000; now_us < end_us;) {
      now_us += RevocationSurvey::kRoundPeriodUs;
      survey.advance(now_us, config, endpoint);
      std::ranges::for_each(witnesses, [this](EndpointId witness) { receive_answer(witness); });
    }
  }

  int64_t now_us = 100'000'000;
  HistorianConfig config;
  LinkEndpoint endpoint{kHistorianId, {1}, [this] { return now_us; }, [](const auto&, auto) {}};
  RevocationSurvey survey;
};

TEST_F(RevocationSurveyTest, AfterAPartitionAnUploadWaitsForEveryWitness) {
  run_for(60, {});
  receive_message(0);
  for (const EndpointId witness : {0U, kPeerId, 1U}) {
    EXPECT_TRUE(survey.is_deferring());
    receive_answer(witness);
  }
  EXPECT_FALSE(survey.is_deferring());
  EXPECT_THAT(survey.list_unconfirmed_gateways(config), IsEmpty());
}

TEST_F(RevocationSurveyTest, APeerOnTheSameSideOfThePartitionConfirmsNoUpload) {
  run_for(60, {kPeerId});
  receive_message(0);
  EXPECT_TRUE(survey.is_deferring());
}

TEST_F(RevocationSurveyTest, AGatewayWhosePathReturnsFirstIsUnconfirmed) {
  run_for(60, {});
  run_for(9, {0});
  EXPECT_FALSE(survey.is_deferring());
  EXPECT_THAT(survey.list_unconfirmed_gateways(config), ElementsAre(0));
  receive_answer(1);
  EXPECT_THAT(survey.list_unconfirmed_gateways(config), IsEmpty());
}

TEST_F(RevocationSurveyTest, TheOnlyGatewayThatReturnsIsConfirmedBeforeAnOrdersCommandGivesUp) {
  run_for(4, {});
  run_for(11, {0});
  EXPECT_FALSE(survey.is_deferring());
  EXPECT_THAT(survey.list_unconfirmed_gateways(config), IsEmpty());
}

TEST_F(RevocationSurveyTest, TheReturnOfOneOfSeveralGatewaysDefersNothing) {
  run_for(60, {1});
  receive_message(0);
  EXPECT_FALSE(survey.is_deferring());
}

}  // namespace
}  // namespace stormmesh
