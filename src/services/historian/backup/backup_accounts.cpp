#include "services/historian/backup/backup_accounts.h"

#include <sodium.h>

#include <ranges>

#include "platform/drivers/entropy.h"

namespace stormmesh {
namespace {

constexpr int64_t kFormatVersion = 1;

// The label is shorter than any order, which `copy_key` signs.
SecretKey derive_account_key(const SecretKey& copy_key) {
  constexpr std::array<uint8_t, 2> kLabel{'a', 'c'};
  SecretKey key;
  compute_tag(copy_key, kLabel, key);
  return key;
}

}  // namespace

void write_backup_accounts(Database& backup, const AccountTable& accounts, const SecretKey& copy_key) {
  backup.execute(fmt::format("DROP TABLE IF EXISTS {}", kBackupAccountTable));
  if (accounts.is_empty()) {
    return;
  }
  const auto fields = std::views::values(accounts.get_fields());
  const std::vector<uint8_t> plaintext = encode_message(std::vector(fields.begin(), fields.end()));
  std::vector<uint8_t> nonce(crypto_secretbox_NONCEBYTES);
  draw_random_bytes(nonce);
  std::vector<uint8_t> ciphertext(plaintext.size() + crypto_secretbox_MACBYTES);
  crypto_secretbox_easy(ciphertext.data(), plaintext.data(), plaintext.size(), nonce.data(),
                        derive_account_key(copy_key).data());
  backup.execute(fmt::format("CREATE TABLE {}(format_version INTEGER, nonce BLOB, ciphertext BLOB)",
                             kBackupAccountTable));
  Statement(backup, fmt::format("INSERT INTO {} VALUES(?, ?, ?)", kBackupAccountTable))
      .run(kFormatVersion, std::span<const uint8_t>(nonce), std::span<const uint8_t>(ciphertext));
}

std::optional<AccountTable> read_backup_accounts(Database& backup, const SecretKey& copy_key) {
  AccountTable accounts;
  if (query_integer(backup, fmt::format("SELECT count(*) FROM sqlite_schema WHERE name = '{}'",
                                        kBackupAccountTable)) == 0) {
    return accounts;
  }
  Statement query(backup, fmt::format("SELECT * FROM {}", kBackupAccountTable));
  if (!query.step() || query.get(0) != kFormatVersion) {
    return std::nullopt;
  }
  const std::span<const uint8_t> nonce = query.get_bytes(1);
  const std::span<const uint8_t> ciphertext = query.get_bytes(2);
  if (nonce.size() != crypto_secretbox_NONCEBYTES || ciphertext.size() <= crypto_secretbox_MACBYTES) {
    return std::nullopt;
  }
  std::vector<uint8_t> plaintext(ciphertext.size() - crypto_secretbox_MACBYTES);
  const std::optional fields =
      crypto_secretbox_open_easy(plaintext.data(), ciphertext.data(), ciphertext.size(), nonce.data(),
                                 derive_account_key(copy_key).data()) == 0
          ? decode_message<std::vector<AccountField>>(plaintext)
          : std::nullopt;
  if (!fields) {
    return std::nullopt;
  }
  for (const AccountField& field : *fields) {
    accounts.merge_field(field);
  }
  return accounts;
}

}  // namespace stormmesh
