// P3: one millilitre is enough to fail.

#include <gmock/gmock.h>

#include "audit/test_evidence.h"

namespace stormmesh::audit {
namespace {

using testing::Contains;
using testing::HasSubstr;

class ConservationCheckerTest : public testing::Test {
 protected:
  PromiseReport check() const {
    return check_conservation(test::TestEvidence(ledger).make_input(manifest), logged_spill);
  }

  AuditManifest manifest{.duration_ms = 60'000};
  std::vector<LedgerRow> ledger{{.storage_ml = 7},
                                {.time_ms = 60'000,
                                 .inflow_ml = 100,
                                 .storage_ml = 17,
                                 .treated_ml = 50,
                                 .river_spill_ml = 25,
                                 .flood_ml = 10,
                                 .other_outflow_ml = 5}};
  LoggedSpill logged_spill{.river_ml = 25, .flood_ml = 10};
};

TEST_F(ConservationCheckerTest, AcceptsAClosedBalance) { EXPECT_EQ(check().violation_count, 0); }

TEST_F(ConservationCheckerTest, CatchesAMillilitreLostByThePlant) {
  --ledger[1].storage_ml;
  EXPECT_THAT(check().examples, Contains(HasSubstr("ledger is out by 1 ml")));
}

TEST_F(ConservationCheckerTest, CatchesAMillilitreLoggedTwice) {
  ++logged_spill.flood_ml;
  EXPECT_THAT(check().examples, Contains(HasSubstr("out by -1 ml")));
}

TEST_F(ConservationCheckerTest, CatchesARunThatEndedEarly) {
  manifest.duration_ms = 120'000;
  EXPECT_THAT(check().missing_evidence, Contains(HasSubstr("does not cover")));
}

TEST_F(ConservationCheckerTest, DoesNotApplyToSwmm) {
  manifest.is_plant_exact = false;
  ledger[1].continuity_error_percent = 0.25;
  EXPECT_EQ(check().checked_count, 0);
  EXPECT_THAT(check().notes, Contains(HasSubstr("0.250%")));
}

}  // namespace
}  // namespace stormmesh::audit
