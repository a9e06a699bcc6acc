#include <gmock/gmock.h>

#include <regex>

#include "core/plc/control_block.h"
#include "core/plc/register_image.h"
#include "operations/deployment/planner.h"
#include "platform/configuration/management.h"
#include "platform/drivers/heap_arena.h"
#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string format_site_text() {
  DeploymentRecord record;
  return std::regex_replace(
      format_entries(plan_sites(load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml"), {}, {},
                                {}, record)
                         .at(2)
                         .list_entries()),
      std::regex("shadow"), "mesh");
}

TEST(ConfigurationTest, ReadsBackExactlyWhatWasWrittenWithAnyLineEnds) {
  const std::string text = format_site_text();
  const std::string windows_text = "\xEF\xBB\xBF" + std::regex_replace(text, std::regex("\n"), "\r\n");
  EXPECT_EQ(format_entries(ControllerConfig::parse_text(windows_text, "site.toml").list_entries()), text);
}

TEST(ConfigurationTest, ABadValueNamesTheFileAndTheKey) {
  const std::string text = format_site_text();
  const std::vector<std::array<const char*, 3>> cases{
      {"format_version = 1", "format_version = 2\nnew_key = 1", "format_version is 2"},
      {"\nmax_depth_m = .*", "", "site.max_depth_m is missing"},
      {"\nmax_depth_m = .*", "\nmax_depth_m = nan", "site.max_depth_m is nan"},
      {"\nmax_depth_m", "\nmax_dept_m", "site.max_dept_m is unknown"},
      {"mode = .*", "mode = \"auto\"", "site.mode is 'auto'; expected one of shadow, local, mesh"},
      {"is_owner = true", "is_owner = false", "site.is_owner and site.role disagree"},
      {"parent_index = .*", "parent_index = 30", "site.parent_index is 30"},
      {"totaliser_count = .*", "totaliser_count = 900", "site.totaliser_count is 900"},
      {"urgent_level = .*", "urgent_level = 6\nzone = 32", "site.rain.zone is 32"},
      {"urgent_level = .*", "urgent_level = 0\nzone = 3", "site.rain.urgent_level is 0"},
      {"revoking_level = .*", "revoking_level = 16", "site.rain.revoking_level is 16"},
      {"stroke_ms = .*", "stroke_ms = -1", "actuators[0].limits.stroke_ms is -1"},
      {"tcp = .*", "tcp = \"127.0.0.1\"", "modbus.tcp is '127.0.0.1'"},
      {"tcp = .*", "serial = { device = \"tty\", baud = 9601 }", "modbus.serial.baud is 9601"},
      {"unit = .*", "unit = 250", "modbus.unit is 250"},
      {"\nlevel = .*", "\nlevel = { scale = 2 }", "modbus.level.address is missing"},
      {"\nlevel = .*", "\nlevel = { address = 5001 }",
       "modbus.level has address 5001, within the control block"},
      {"\nlevel = .*", "\nlevel = { address = 65535, type = \"float32\" }", "modbus.level.address is 65535"},
      {"control_block = .*", "", "modbus.control_block is missing"},
      {", offset = 0", "", "offset is missing"},
      {"order_key = \".", "order_key = \"", "keys.current.order_key must be 64 hex digits"},
  };
  for (const auto& [pattern, replacement, message] : cases) {
    const std::string bad_text = std::regex_replace(text, std::regex(pattern), replacement);
    EXPECT_THAT(
        [&] { ControllerConfig::parse_text(bad_text, "site.toml"); },
        ThrowsMessage<InputError>(testing::AllOf(testing::StartsWith("site.toml:"), HasSubstr(message))));
  }
}

TEST(ConfigurationTest, NoProgramGoesBackToOlderKeys) {
  const SiteKeyRing old_keys = derive_site_key_ring({}, 0, 1);
  const SiteKeyRing new_keys = derive_site_key_ring({}, 0, 2);
  EXPECT_THAT(ControllerConfig{.keys = new_keys}.find_successor_error({.keys = old_keys}, {}),
              HasSubstr("undo a revocation"));
  EXPECT_THAT(HistorianConfig{.sites = {{.keys = new_keys}}}.find_successor_error(
                  {.sites = {{.keys = old_keys}}}, {}),
              HasSubstr("undo a revocation"));
}

TEST(ConfigurationTest, P2ARingGrowsWithItsSiteAndNeverShrinks) {
  const City city = load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml");
  DeploymentRecord record;
  const std::vector<ControllerConfig> commissioned = plan_sites(city, {}, {}, {}, record);
  std::vector<ControllerConfig> installed = commissioned;
  installed[2].site.log.record_capacity = 1024;
  installed[3].site.log.record_capacity = 9'000'000;
  const std::vector<ControllerConfig> targets = plan_sites(city, {}, {}, installed, record);
  EXPECT_EQ(targets[2].site.log.record_capacity, commissioned[2].site.log.record_capacity);
  EXPECT_EQ(installed[2].find_successor_error(targets[2], {}), "");
  EXPECT_EQ(targets[3].site.log.record_capacity, 9'000'000);
}

TEST(ConfigurationTest, P2ASpoolGrowsWithItsBranchAndKeepsTheLayoutOfTheLogFile) {
  const City city = load_city(STORMMESH_SOURCE_DIRECTORY "/examples/pilot/scenario.toml");
  DeploymentRecord record;
  std::vector<ControllerConfig> installed = plan_sites(city, {}, {}, {}, record);
  const uint32_t required_capacity = std::exchange(installed[0].site.log.spool_capacity, 32);
  installed[1].site.log.spool_capacity -= 4;
  installed[2].added_spool_capacity = 5000;
  const std::vector<ControllerConfig> targets = plan_sites(city, {}, {}, installed, record);
  EXPECT_EQ(targets[0].make_site_config().log.spool_capacity, required_capacity);
  EXPECT_EQ(installed[0].find_successor_error(targets[0], {}), "");
  EXPECT_FALSE(targets[1].needs_reboot_from(installed[1]));
  EXPECT_EQ(targets[2].added_spool_capacity, 5000);
}

TEST(ConfigurationTest, AMessageThatEndsEarlyIsRefused) {
  const std::vector<uint8_t> bytes = encode_message(ManagementRequest{.offset = 7, .chunk = "text"});
  EXPECT_EQ(decode_message<ManagementRequest>(bytes).value_or(ManagementRequest{}).chunk, "text");
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_message<ManagementRequest>(std::span(bytes).first(size)));
  }
}

TEST(RegisterMapTest, TheControlBlockHasItsDocumentedSizes) {
  EXPECT_EQ(encode_registers(PlcHeader{}, {}).size(), kFirstStatusOffset);
  EXPECT_EQ(encode_registers(PlcActuatorStatus{}, {}).size(), kStatusRegisterCount);
  EXPECT_EQ(encode_registers(PlcCommand{}, {}).size(), kCommandRegisterCount);
}

TEST(RegisterMapTest, TheLargestSiteIsReadInLegalRequestsThatSplitNoValueAndSpanNoGap) {
  const RegisterMap map = make_standard_map(kMaxActuators, kMaxTotalisers);
  HeapArena arena(RegisterImage::compute_arena_size(map.get_layout()));
  RegisterImage image(map.get_layout(), arena.reset());
  size_t register_count = 0;
  for (const RegisterImage::Range& range : image.get_ranges()) {
    EXPECT_LE(range.registers.size(), 125);
    register_count += range.registers.size();
  }
  EXPECT_EQ(register_count, 2 + 16 + (4 + 36) * kMaxActuators + 4 * kMaxTotalisers);
  EXPECT_EQ(image.get_ranges().front().address, map.control_block);
  for (const std::optional<RegisterPoint>& point : map.totalisers) {
    EXPECT_EQ(image.find_registers(point.value_or(RegisterPoint{})).size(), 4);
  }
}

}  // namespace
}  // namespace stormmesh
