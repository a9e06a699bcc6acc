#include "operations/accounts/accounts.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "operations/accounts/account_store.h"
#include "operations/accounts/credentials.h"
#include "platform/support/temporary_directory.h"

namespace stormmesh {
namespace {

TEST(AccountsTest, NoNameCanOwnTheLockoutsOfAnother) {
  Accounts accounts;
  accounts.add_account("Crew 7", Role::kOperator);
  const std::string too_long(33, 'a');
  for (const char* name : {"crew  7", "CREW\u200b 7", "\uff23rew 7", "Unknown", "J\xF6rg", "J\ufffdrg", "",
                           " ", "a\nb", "a:b", too_long.c_str()}) {
    EXPECT_THROW(accounts.add_account(name, Role::kOperator), InputError) << name;
  }
  EXPECT_EQ(accounts.get_accounts().size(), 1);
}

TEST(AccountsTest, AProxyUserMatchesExactlyAndOnlyOneAccount) {
  Accounts accounts;
  accounts.add_account("alice", Role::kOperator);
  accounts.add_account("bob", Role::kOperator);
  EXPECT_THROW(accounts.set_proxy_user("bob", "alice"), InputError);
  accounts.set_proxy_user("bob", "robert");
  EXPECT_THROW(accounts.add_account("robert", Role::kViewer), InputError);
  EXPECT_EQ(accounts.find_by_proxy_user("robert"), accounts.find_account("bob"));
  for (const char* user : {"bob", "Alice", ""}) {
    EXPECT_EQ(accounts.find_by_proxy_user(user), nullptr) << user;
  }
}

TEST(AccountsTest, ANewAccountInheritsNoTokenThatItsPredecessorsRemovalMissed) {
  Accounts accounts;
  accounts.add_account("alice", Role::kViewer);
  Accounts partitioned = accounts;
  const std::string token = partitioned.add_token("alice", "laptop", 0);
  accounts.remove_account("alice");
  std::this_thread::sleep_for(std::chrono::milliseconds(5));  // A revision is a time in milliseconds.
  accounts.add_account("alice", Role::kSupervisor);
  AccountTable merged = accounts.get_table();
  merged.merge_table(partitioned.get_table());
  EXPECT_EQ(Accounts(merged).find_by_token(token), nullptr);
  EXPECT_EQ(Accounts(merged).get_account("alice").login.role, Role::kSupervisor);
}

TEST(AccountsTest, ATokenEndsWithItsExpiryOrItsAccount) {
  Accounts accounts;
  accounts.add_account("alice", Role::kOperator);
  EXPECT_EQ(accounts.find_by_token(accounts.add_token("alice", "old", std::time(nullptr))), nullptr);
  const std::string token = accounts.add_token("alice", "new", std::time(nullptr) + 86'400);
  EXPECT_NE(accounts.find_by_token(token), nullptr);
  accounts.remove_account("alice");
  accounts.add_account("alice", Role::kOperator);
  EXPECT_EQ(accounts.find_by_token(token), nullptr);
}

TEST(AccountsTest, ARemovalOutranksAChangeFromAMachineWhoseClockIsAhead) {
  AccountTable table;
  table.merge_field({"alice", "name", INT64_MAX / 2, "alice"});
  Accounts accounts(table);
  accounts.remove_account("alice");
  table.merge_field({"alice", "role", INT64_MAX - 1, "supervisor"});
  table.merge_table(accounts.get_table());
  EXPECT_EQ(Accounts(table).find_account("alice"), nullptr);
}

TEST(AccountsTest, APasswordMatchesInEitherEncodingOfAnAccentAndNoHashMatchesNone) {
  const std::string hash = hash_password("mot de pass\u00e9 long");
  EXPECT_TRUE(is_password_valid(hash, "mot de passe\u0301 long"));
  EXPECT_FALSE(is_password_valid(hash, "mot de passe long"));
  EXPECT_FALSE(is_password_valid("", ""));
}

TEST(AccountStoreTest, ConcurrentWritersLoseNoChange) {
  const TemporaryDirectory directory;
  std::vector<std::jthread> writers(8);
  for (size_t index = 0; index < writers.size(); ++index) {
    writers[index] = std::jthread([&, index] {
      AccountStore(directory.get_path()).change_accounts([&](Accounts& accounts) {
        accounts.add_account(std::to_string(index), Role::kViewer);
      });
    });
  }
  writers.clear();
  EXPECT_EQ(AccountStore(directory.get_path()).read_accounts()->get_accounts().size(), 8);
}

TEST(AccountStoreTest, RootLeavesTheFilesToTheOwnerOfTheDirectory) {
  constexpr uid_t kOwner = 65'534;
  const TemporaryDirectory directory;
  if (chown(directory.get_path().c_str(), kOwner, kOwner) != 0) {
    GTEST_SKIP() << "needs root";
  }
  AccountStore(directory.get_path()).change_accounts([](Accounts& accounts) {
    accounts.add_account("a", Role::kViewer);
  });
  for (const char* name : {"accounts.json", "accounts.json.lock"}) {
    struct stat status {};
    ASSERT_EQ(stat((directory.get_path() / name).c_str(), &status), 0);
    EXPECT_EQ(status.st_uid, kOwner) << name;
  }
}

}  // namespace
}  // namespace stormmesh
