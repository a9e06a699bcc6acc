#include "services/historian/accounts/account_table.h"

#include <nlohmann/json.hpp>
#include <tuple>

#include "platform/configuration/config_entry.h"
#include "platform/crypto/keys.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

constexpr int kAccountFormatVersion = 1;
// About 20,000 accounts.
constexpr size_t kMaxFileBytes = 16 << 20;

std::string format_digest(const AccountTable& table) {
  return fmt::format("{:016x}", table.compute_digest());
}

}  // namespace

AccountTable AccountTable::load_file(const std::filesystem::path& path) {
  try {
    const auto document = nlohmann::json::parse(read_text_file(path, kMaxFileBytes));
    if (document.at("format_version") != kAccountFormatVersion) {
      throw InputError(fmt::format("{}: format_version is {}; this release reads {}", path.string(),
                                   document.at("format_version").dump(), kAccountFormatVersion));
    }
    AccountTable table;
    for (const nlohmann::json& field : document.at("fields")) {
      table.merge_field({field.at("account"), field.at("field"), field.at("revision"), field.at("value")});
    }
    // A damaged revision would otherwise outrank every later change, in every copy.
    if (document.at("digest") != format_digest(table)) {
      throw InputError(
          fmt::format("{}: digest does not match fields; the file is damaged or was edited", path.string()));
    }
    return table;
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void AccountTable::save_file(const std::filesystem::path& path) const {
  nlohmann::ordered_json document{{"format_version", kAccountFormatVersion},
                                  {"digest", format_digest(*this)},
                                  {"fields", nlohmann::ordered_json::array()}};
  for (const auto& [key, field] : fields_) {
    document["fields"].push_back({{"account", field.account},
                                  {"field", field.name},
                                  {"revision", field.revision},
                                  {"value", field.value}});
  }
  const std::string text = document.dump(1) + "\n";
  if (text.size() > kMaxFileBytes) {
    throw InputError(
        fmt::format("{} would have {} bytes; the limit is {}", path.string(), text.size(), kMaxFileBytes));
  }
  write_private_file(path, text);
}

uint64_t AccountTable::compute_digest() const {
  BinaryWriter writer;
  for (const auto& [key, field] : fields_) {
    writer.transfer(field);
  }
  const std::vector<std::byte> bytes = writer.take_bytes();
  return compute_fingerprint(view_as_octets(bytes));
}

// Of two values with one revision the lower wins, and so a deletion does.
bool AccountTable::lacks_field(const AccountField& field) const {
  const auto known = fields_.find(field.get_key());
  return known == fields_.end() ||
         std::tie(known->second.revision, field.value) < std::tie(field.revision, known->second.value);
}

void AccountTable::merge_field(const AccountField& field) {
  if (lacks_field(field)) {
    fields_[field.get_key()] = field;
  }
}

void AccountTable::merge_table(const AccountTable& other) {
  for (const auto& [key, field] : other.fields_) {
    merge_field(field);
  }
}

}  // namespace stormmesh
