#include "operations/deployment/field_settings.h"

#include "platform/configuration/plc_settings_fields.h"
#include "services/historian/store/store_location.h"

namespace stormmesh {

STORMMESH_FIELDS(HistorianSettings, address, store)
STORMMESH_FIELDS(SiteSettings, address, modbus)
STORMMESH_FIELDS(PeerSettings, address, store)
STORMMESH_FIELDS(FieldSettings, historian, historian_2, historian_3, sites)

template <>
inline constexpr bool kHasDefaults<HistorianSettings> = true;
template <>
inline constexpr bool kHasDefaults<FieldSettings> = true;

std::string get_historian_name(size_t historian_index) {
  return historian_index == 0 ? "historian" : fmt::format("historian_{}", historian_index + 1);
}

std::string get_historian_file_stem(size_t historian_index) {
  return historian_index == 0 ? "historian" : fmt::format("historian-{}", historian_index + 1);
}

std::map<size_t, HistorianSettings> FieldSettings::list_historians() const {
  std::map<size_t, HistorianSettings> historians{{0, historian}};
  for (size_t index = 1; const std::optional<PeerSettings>& peer : {historian_2, historian_3}) {
    if (peer) {
      historians[index] = {peer->address, peer->store.value_or(get_historian_file_stem(index) + ".sqlite")};
    }
    ++index;
  }
  return historians;
}

std::string find_config_error(const FieldSettings& settings) {
  const std::map<size_t, HistorianSettings> historians = settings.list_historians();
  for (const auto& [index, historian] : historians) {
    for (const auto& [other_index, other] :
         std::ranges::subrange(historians.begin(), historians.find(index))) {
      const StoreLocation store = parse_store_location(historian.store, "");
      // Two machines may have a file of one name.
      const bool is_one_store =
          store == parse_store_location(other.store, "") &&
          (std::holds_alternative<PostgresUri>(store) || historian.address.is_loopback() ||
           historian.address.ipv4 == other.address.ipv4);
      if (historian.address == other.address || is_one_store) {
        return fmt::format("{}.{} is that of {}; each historian needs its own", get_historian_name(index),
                           is_one_store ? "store" : "address", get_historian_name(other_index));
      }
      if (historian.address.is_loopback() != other.address.is_loopback()) {
        return fmt::format("{}.address is {} and {}.address is {}; either all addresses or none are loopback",
                           get_historian_name(index), format_address(historian.address),
                           get_historian_name(other_index), format_address(other.address));
      }
    }
  }
  return {};
}

FieldSettings FieldSettings::parse_text(std::string_view text, const std::filesystem::path& path) {
  return parse_toml_fields<FieldSettings>(text, path);
}

std::vector<ConfigEntry> FieldSettings::list_entries() const { return list_toml_entries(*this); }

}  // namespace stormmesh
