#include "services/historian/accounts/account_replica.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "platform/support/input_error.h"
#include "platform/support/temporary_directory.h"
#include "platform/support/text_file.h"
#include "services/historian/orders/order_submission.h"

namespace stormmesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class AccountReplicaTest : public testing::Test {
 protected:
  AccountMessage send_request(const AccountMessage& request) {
    return decode_message<AccountMessage>(replica.answer_message(Channel::kAccounts, encode_message(request)))
        .value();
  }

  bool is_refused(OrderAction action, bool has_login, uint64_t session_id = 0) {
    const OrderSubmission order{
        .action = action, .ticket = OrderTicket{{session_id}}, .has_login = has_login};
    return !replica.answer_message(Channel::kOrders, encode_message(order)).empty();
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "accounts";
  AccountReplica replica{path};
  const AccountField field{"alice", "name", 5, "Alice"};
};

TEST_F(AccountReplicaTest, WhatACommandAddsToTheFileDuringAPauseIsMerged) {
  send_request({.fields = {field}});
  AccountTable table;
  table.merge_field({"bob", "name", 6, ""});
  table.save_file(path);
  EXPECT_EQ(send_request({}).fields.size(), 2);
  EXPECT_EQ(AccountTable::load_file(path).get_fields().size(), 2);
}

TEST(AccountTableTest, AnyOrderOfMergesGivesTheSameTable) {
  std::vector<AccountField> fields{{"a", "name", 1, "A"},
                                   {"a", "name", 2, "A"},
                                   {"a", "name", 2, ""},
                                   {"a", "role", 3, "viewer"},
                                   {"a", "role", 1, "supervisor"}};
  AccountTable expected;
  expected.merge_field(fields[2]);
  expected.merge_field(fields[3]);
  const auto get_rank = [](const AccountField& field) { return std::pair(field.revision, field.value); };
  std::ranges::sort(fields, {}, get_rank);
  do {
    AccountTable table;
    std::ranges::for_each(fields, [&](const AccountField& field) { table.merge_field(field); });
    ASSERT_EQ(table, expected);
    ASSERT_EQ(table.compute_digest(), expected.compute_digest());
  } while (std::ranges::next_permutation(fields, {}, get_rank).found);
}

TEST_F(AccountReplicaTest, AFileThatIsEditedOrOfALaterFormatIsRefused) {
  send_request({.fields = {field}});
  const std::string text = read_text_file(path, 1000);
  for (const auto& [old_text, new_text, message] :
       {std::tuple{"\"revision\": 5", "\"revision\": 9", "damaged or was edited"},
        std::tuple{"\"format_version\": 1", "\"format_version\": 2", "format_version is 2"},
        std::tuple{"]", "", "parse error"}}) {
    write_text_file(path, std::string(text).replace(text.find(old_text), std::strlen(old_text), new_text));
    EXPECT_THAT([&] { AccountTable::load_file(path); }, ThrowsMessage<InputError>(HasSubstr(message)));
  }
  replica = AccountReplica(path);
  EXPECT_THAT(send_request({}).fields, testing::IsEmpty());
}

TEST_F(AccountReplicaTest, FieldsSurviveARestartAndAreSentOnlyIfTheDigestsDiffer) {
  const AccountMessage answer = send_request({.fields = {field}});
  EXPECT_TRUE(answer.is_saved);
  replica = AccountReplica(path);
  EXPECT_THAT(send_request({}).fields, testing::ElementsAre(field));
  EXPECT_THAT(send_request({.digest = answer.digest}).fields, testing::IsEmpty());
}

TEST_F(AccountReplicaTest, AFailedWriteIsReportedAndRepeated) {
  create_directory(path);
  EXPECT_FALSE(send_request({.fields = {field}}).is_saved);
  remove(path);
  EXPECT_TRUE(send_request({}).is_saved);
  EXPECT_FALSE(AccountTable::load_file(path).is_empty());
}

TEST_F(AccountReplicaTest, OnceThereIsAnAccountOnlyALockoutPassesWithoutALogin) {
  EXPECT_FALSE(is_refused(OrderAction::kRelease, false));
  send_request({.fields = {field}});
  EXPECT_FALSE(is_refused(OrderAction::kLockout, false));
  for (const OrderAction action : {OrderAction::kRelease, OrderAction::kOverride}) {
    EXPECT_TRUE(is_refused(action, false));
    EXPECT_FALSE(is_refused(action, true));
    EXPECT_FALSE(is_refused(action, false, 7)) << "it may be stored already";
  }
}

}  // namespace
}  // namespace stormmesh
