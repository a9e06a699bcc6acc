#include "services/historian/server/historian_service.h"

#include <cmath>
#include <sstream>

#include "platform/configuration/managed_program.h"
#include "platform/drivers/kernel_boot_id.h"
#include "platform/drivers/monotonic_time.h"
#include "services/historian/accounts/account_replica.h"
#include "services/historian/server/config_locator.h"
#include "services/historian/server/historian_config.h"
#include "services/historian/server/historian_devices.h"
#include "services/historian/server/revocation_survey.h"
#include "services/historian/sqlite/sqlite_files.h"
#include "services/historian/store/catalogue_table.h"
#include "services/historian/store/store_identity.h"

namespace stormmesh {
namespace {

// Fits in a datagram.
constexpr size_t kMaxLocationBytes = 1200;

class SystemDevices final : public HistorianDevices {
 public:
  SystemDevices(const Calendar& calendar, LinkPort& port)
      : calendar_(calendar), clock_(calendar), port_(port) {}

  int64_t read_ms() override { return clock_.read_ms(); }
  bool has_wrong_date() override { return clock_.has_wrong_date(); }
  void set_date() override { clock_ = SystemClock(calendar_); }
  ClockOrigin get_clock_origin() const override {
    // Without the kernel's id, no other process may take this clock for its own.
    static const uint64_t kProcessId = draw_nonce();
    const std::string boot_id = read_kernel_boot_id();
    return {boot_id.empty() ? kProcessId
                            : std::hash<std::string>{}(fmt::format("{} {}", boot_id, calendar_.clock_speed)),
            clock_.get_monotonic_offset_ms()};
  }
  void wait_for_input(int64_t wake_ms, Duration timeout, const LinkPort::Handler& handle_message) override {
    port_.exchange_datagrams(calendar_.convert_to_real_us(std::min(timeout, Duration(wake_ms - read_ms()))),
                             handle_message);
  }

 private:
  Calendar calendar_;
  SystemClock clock_;
  LinkPort& port_;
};

class HistorianService {
 public:
  HistorianService(const std::filesystem::path& config_path, const DeviceModule& devices,
                   ProcessControl& process)
      : program_(config_path, process,
                 [this](const HistorianConfig&) {
                   add_locator_link();
                   unconfirmed_gateways_ = survey_.list_unconfirmed_gateways(program_.get_config());
                   server_.change_settings(devices_->read_ms(), make_settings());
                 }),
        devices_(devices.path.empty() ? std::make_unique<SystemDevices>(
                                            program_.get_config().program.calendar, program_.get_port())
                                      : devices.load_devices<HistorianDevices>(
                                            "stormmesh_open_historian_devices", program_.get_port())),
        unconfirmed_gateways_(survey_.list_unconfirmed_gateways(program_.get_config())),
        server_(make_settings(), {}, std::bind_front(&HistorianService::make_options, this),
                std::bind_front(&HistorianService::handle_failure, this)),
        accounts_(get_account_replica_path(config_path, program_.get_config().program.deployment_id)),
        config_path_(absolute(config_path)),
        last_store_path_(config_path.string() + ".last-store") {
    add_locator_link();
    last_stores_text_ = exists(last_store_path_) ? read_text_file(last_store_path_, kMaxConfigBytes)
                                                 : find_configured_previous_store() + "\n";
    for (const std::string& store : list_last_stores()) {
      server_.add_previous_store(parse_store_location(store, program_.get_directory()));
    }
  }

  void run() {
    while (!ProcessControl::is_stop_requested()) {
      if (devices_->has_wrong_date()) {
        log_line("the wall clock has been set; opening the store again");
        const int64_t old_ms = devices_->read_ms();
        devices_->set_date();
        server_.step_clock(old_ms, devices_->read_ms());
      }
      devices_->observe_turn(server_);
      server_.advance(devices_->read_ms());
      if (server_.find_historian() != nullptr) {
        has_opened_store_ = true;
        store_faults_.clear_fault();
        record_open_store();
      }
      program_.set_copied_boot_ids(server_.find_historian() != nullptr
                                       ? server_.find_historian()->list_copied_boot_ids()
                                       : HistorianBootIds{});
      advance_survey();
      program_.serve(*this, get_wait_timeout(), get_readiness(),
                     std::bind_front(&HistorianService::handle_message, this));
    }
    server_.close_store(devices_->read_ms());
    const StoreLocation store = make_settings().store;
    if (const auto* path = std::get_if<std::filesystem::path>(&store);
        path != nullptr && sqlite::has_nonempty_log(follow_links(*path))) {
      throw std::runtime_error(fmt::format(
          "{0}-wal holds commits that {0} lacks, because the disk is full or a query is open; copy "
          "or move the two only together",
          follow_links(*path).string()));
    }
  }

  // For ManagedProgram::serve.
  void exchange_datagrams(Duration timeout, const LinkPort::Handler& handle_message) {
    devices_->wait_for_input(server_.get_next_timer_ms(), timeout, handle_message);
  }

 private:
  Readiness get_readiness() {
    const Historian* historian = server_.find_historian();
    if (historian == nullptr) {
      return Readiness::kStarting;
    }
    return historian->has_complete_replicas() ? Readiness::kSettled : Readiness::kWorking;
  }

  // Without its key, a gateway's own items are rejected and requested again. Those that it relays are stored.
  ServerSettings make_settings() const {
    ServerSettings settings = program_.get_config().make_settings(program_.get_directory());
    for (const SiteIndex gateway : unconfirmed_gateways_) {
      draw_random_bytes(settings.keys.sites[gateway].current.record_key);
      draw_random_bytes(settings.keys.sites[gateway].alternate.record_key);
    }
    return settings;
  }

  void add_locator_link() {
    const HistorianConfig& config = program_.get_config();
    std::vector<LinkPeer> links = config.links;
    links.push_back(make_locator_link(config));
    program_.get_port().set_peers(links, config.revocations);
  }

  Duration get_wait_timeout() const {
    const double speed = program_.get_config().program.calendar.clock_speed;
    return survey_.is_deferring() ? Duration(std::llround(speed * RevocationSurvey::kRoundPeriodUs / 1000))
                                  : Duration::max();
  }

  void advance_survey() {
    survey_.advance(read_monotonic_us(), program_.get_config(), program_.get_port());
    const bool was_deferring = std::exchange(is_deferring_, survey_.is_deferring());
    if (is_deferring_) {
      return;
    }
    if (was_deferring || !unconfirmed_gateways_.empty()) {
      update_unconfirmed_gateways();
    }
    survey_.release_messages(program_.get_config(), std::bind_front(&HistorianService::answer_message, this));
  }

  void update_unconfirmed_gateways() {
    const std::vector<SiteIndex> gateways = survey_.list_unconfirmed_gateways(program_.get_config());
    if (std::exchange(unconfirmed_gateways_, gateways) != gateways) {
      server_.change_settings(devices_->read_ms(), make_settings());
    }
    if (gateways.empty()) {
      survey_faults_.clear_fault();
    } else {
      survey_faults_.report_fault(
          "a gateway's own records wait until another gateway or historian answers, since it may have been "
          "revoked");
    }
  }

  // Empty unless `previous_store` has this deployment's history. It may never have been used, or be long
  // gone.
  std::string find_configured_previous_store() const {
    const std::optional<std::string>& store = program_.get_config().previous_store;
    if (!store) {
      return {};
    }
    try {
      Database database(parse_store_location(*store, program_.get_directory()), StoreAccess::kReadOnly);
      check_deployment_id(database, program_.get_config().program.deployment_id);
      check_catalogue(database, make_settings().catalogue);
      return *store;
    } catch (const std::runtime_error& error) {
      log_line("warning: nothing is copied from `previous_store`: {}", error.what());
      return {};
    }
  }

  std::vector<std::string> list_last_stores() const {
    std::vector<std::string> stores;
    std::istringstream text(last_stores_text_);
    for (std::string line; std::getline(text, line);) {
      stores.push_back(line);
    }
    std::erase(stores, "");
    return stores;
  }

  // So that a start with another `store` copies this one's history, as a change while it runs does.
  void record_open_store() {
    std::vector<std::string> stores = list_last_stores();
    std::erase_if(stores, [&](const std::string& store) {
      return store == program_.get_config().store ||
             std::ranges::count(server_.get_previous_stores(),
                                parse_store_location(store, program_.get_directory())) == 0;
    });
    stores.push_back(program_.get_config().store);
    if (std::string text = fmt::to_string(fmt::join(stores, "\n")); text != last_stores_text_) {
      last_stores_text_ = std::move(text);
      try {
        write_private_file(last_store_path_, last_stores_text_);
      } catch (const std::runtime_error& error) {
        log_line("warning: {}; change `store` only while the historian runs", error.what());
      }
    }
  }

  HistorianOptions make_options() {
    HistorianOptions options{.boot_id = static_cast<uint32_t>(draw_nonce()),
                             .send_to_gateway = [this](SiteIndex gateway, std::span<const uint8_t> message) {
                               program_.get_port().send(gateway, Channel::kBackhaul, message);
                             }};
    options.send_to_peer = [this](size_t historian_index, std::span<const uint8_t> message) {
      program_.get_port().send(get_historian_id(historian_index), Channel::kPeers, message);
    };
    options.read_clock_ms = [this] { return devices_->read_ms(); };
    options.clock_origin = devices_->get_clock_origin();
    devices_->adjust_options(options);
    return options;
  }

  void handle_failure(const std::runtime_error& error) {
    if (!has_opened_store_ && dynamic_cast<const InputError*>(&error) != nullptr) {
      throw;
    }
    store_faults_.report_fault(error.what());
  }

  void handle_message(const LinkMessage& message) {
    const HistorianConfig& config = program_.get_config();
    survey_.record_message(read_monotonic_us(), message.peer, config);
    advance_survey();
    if (message.peer == kLocatorId) {
      program_.get_port().reply(
          message, encode_message(ConfigLocation{config_path_.string().substr(0, kMaxLocationBytes),
                                                 get_key_generations(config).first}));
    } else if (message.channel == Channel::kManagement) {
      if (std::optional<HistorianConfig> next = survey_.handle_answer(message, config)) {
        program_.impose_config(std::move(*next));
      }
      advance_survey();
    } else if (survey_.is_deferring() && message.peer < config.sites.size()) {
      survey_.defer_message(message);
    } else {
      answer_message(message);
    }
  }

  void answer_message(const LinkMessage& message) {
    std::vector<uint8_t> reply;
    if (message.peer == kOperatorId) {
      reply = accounts_.answer_message(message.channel, message.payload);
    }
    if (reply.empty()) {
      reply = server_.handle_message(devices_->read_ms(), message.peer, message.channel, message.payload);
    }
    if (!reply.empty()) {
      program_.get_port().reply(message, reply);
    }
  }

  ManagedProgram<HistorianConfig> program_;
  std::unique_ptr<HistorianDevices> devices_;
  FaultLog store_faults_{"store"};
  bool has_opened_store_ = false;
  RevocationSurvey survey_;
  bool is_deferring_ = true;  // At the last advance_survey.
  std::vector<SiteIndex> unconfirmed_gateways_;
  FaultLog survey_faults_{"revocations"};
  HistorianServer server_;
  AccountReplica accounts_;
  std::filesystem::path config_path_;
  std::filesystem::path last_store_path_;
  // One line for each `store` whose history has not been copied yet, and then the one that was last open.
  std::string last_stores_text_;
};

}  // namespace

void run_historian_service(const std::filesystem::path& config_path, const DeviceModule& devices,
                           ProcessControl& process) {
  HistorianService(config_path, devices, process).run();
}

}  // namespace stormmesh
