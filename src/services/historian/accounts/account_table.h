// The accounts of a deployment as they are stored and replicated: a last-writer-wins map of opaque fields.
// Copies that have merged each other are equal, in whatever order and however often they did so.
// operations/accounts/accounts.h interprets the fields.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <utility>

#include "platform/support/serialiser.h"

namespace stormmesh {

struct AccountField {
  using Key = std::pair<std::string, std::string>;

  std::string account;
  std::string name;
  int64_t revision = 0;
  std::string value;  // Empty once deleted. The field stays, so that an old copy cannot restore its value.

  Key get_key() const { return {account, name}; }
  bool operator==(const AccountField&) const = default;

  static void transfer_fields(auto& archive, auto& self) {
    transfer_values(archive, self.account, self.name, self.revision, self.value);
  }
};

class AccountTable {
 public:
  // Throws InputError with `path` if the file is damaged or has another format version.
  static AccountTable load_file(const std::filesystem::path& path);
  // Atomic and durable. Only the owner can read the file.
  void save_file(const std::filesystem::path& path) const;

  const std::map<AccountField::Key, AccountField>& get_fields() const { return fields_; }
  bool is_empty() const { return fields_.empty(); }
  // Equal tables have equal digests on every machine.
  uint64_t compute_digest() const;

  // Whether merge_field would change the table.
  bool lacks_field(const AccountField& field) const;
  void merge_field(const AccountField& field);
  void merge_table(const AccountTable& other);

  bool operator==(const AccountTable&) const = default;

 private:
  std::map<AccountField::Key, AccountField> fields_;
};

}  // namespace stormmesh
