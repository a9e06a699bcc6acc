// A random search over what `fault_search` cannot draw: operators whose messages are delayed, reordered and
// repeated, latches that are set and cleared at the site, and replaced I/O modules, under restarts and disk
// losses. Each check compares what the operators did and were told with the I/O module's true registers.
//
// STORMMESH_FIRST_SEED and STORMMESH_SEED_COUNT select other seeds.
#include <cstdlib>
#include <deque>
#include <map>
#include <variant>

#include "orders/operator_fixture.h"
#include "services/historian/orders/order_admission.h"

namespace stormmesh::test {
namespace {

using enum OrderAction;

constexpr SiteIndex kFarGateway = kTarget + 2;
constexpr int64_t kFaultPhaseMs = 7'200'000;
constexpr int64_t kRecoveryPhaseMs = 7'200'000;

uint64_t read_setting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

class OrderSearch : public OperatorFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  struct Request {
    Client client;
    OrderSubmission fields;
    uint32_t id = 0;
    int64_t deadline_ms = 0;
    uint32_t max_delay_s = 0;
    int64_t stored_ms = INT64_MAX;  // When a historian first took it.
    bool was_held = false;
    bool was_sampled = false;  // A running controller has seen it in the module.
  };
  using Message = std::pair<Request*, std::variant<OrderSubmission, OrderAnswer>>;

  OrderSearch()
      : OperatorFixture(
            {kFarGateway + 1, make_chain_plan(kFarGateway + 1).links, {0, kFarGateway}, GetParam()}) {}

  void log_event(const std::string& text) {
    history += fmt::format("{} s: {}\n", network.now_ms / 1000, text);
  }

  void start_request() {
    double choice = random.draw_unit();
    if (favours_overrides && choice < 0.25 && random.draw_bool(0.95)) {
      choice = 0.7 + choice;
    }
    const bool is_crew = choice < 0.7;
    OrderSubmission fields{.author = fmt::format("{} {}", is_crew ? "crew" : "shift",
                                                 random.draw_index(is_crew ? crew_count : 2))};
    if (choice < 0.25) {
      fields.action = kLockout;
    } else if (choice < 0.3) {
      fields = {.author = "foreman", .owner = kUnknownOwner};
    } else if (choice > 0.8) {
      fields.action = kOverride;
      fields.duration_ms = random.draw_bool(0.5) ? 30'000 : 86'400'000;
    } else if (random.draw_bool(0.3)) {
      for (const Request& other : requests) {
        if (other.fields.author == fields.author && other.fields.action != kRelease &&
            random.draw_bool(0.7)) {
          fields.target_id = other.client.get_answer().order_id;
        }
      }
    }
    const Client client = start_client(fields);
    const int64_t timeout_ms = 15'000 + random.draw_index(900'000);
    const uint32_t max_delay_s = random.draw_bool(0.5) ? 0 : random.draw_index(900);
    requests.push_back(
        {client, fields, derive_order_id(last_nonce), network.now_ms + timeout_ms, max_delay_s});
    log_event(fmt::format("{} {} by {}, target {}", get_order_action_name(fields.action), requests.back().id,
                          fields.author, fields.target_id));
  }

  void inject_site_fault() {
    const uint32_t choice = random.draw_index(6);
    if (choice == 0) {
      target.stop();
    } else if (choice == 1) {
      target.is_cut_off = true;
    } else if (choice == 2 && has_seen_latch &&
               (!favours_overrides || target.actuator.is_locked_out || random.draw_bool(0.3))) {
      is_latched_locally = !is_latched_locally;
      target.set_local_latch(is_latched_locally);
      has_seen_latch = false;
    } else if (choice == 3 && has_seen_latch && random.draw_bool(0.3)) {
      target.actuator = {};
      is_latched_locally = false;
      has_seen_latch = false;
    } else {
      target.is_cut_off = false;
      if (favours_overrides && choice == 4 && has_seen_latch && random.draw_bool(0.5)) {
        target.stop();
        target.disk = {};
        log_event("the site loses its disk");
      }
      target.boot();
    }
    log_event(fmt::format("site fault {}; held {}", choice, fmt::join(list_held_ids(), " ")));
  }

  void restart_historian() {
    const uint32_t choice = random.draw_index(4);
    if (choice == 0) {
      std::filesystem::remove(get_backup_path());
      save_historian_disk();
    } else if (choice == 1) {
      replace_historian_disk();
      final_states.clear();
    } else {
      network.historian_offset_ms += choice == 2 ? random.draw_index(3'600'000) : 0;
      network.start_historian();
    }
    log_event(fmt::format("historian fault {}", choice));
  }

  void post_message(Message message) {
    messages.emplace(network.now_ms + int64_t{1000} * random.draw_index(message.first->max_delay_s + 1),
                     std::move(message));
  }

  void exchange_messages() {
    for (Request& request : requests) {
      if (network.now_ms < request.deadline_ms && !request.client.exchange.is_finished()) {
        post_message({&request, make_submission(request.client)});
      }
    }
    while (!messages.empty() && messages.begin()->first <= network.now_ms) {
      const auto [request, body] = messages.extract(messages.begin()).mapped();
      if (const auto* submission = std::get_if<OrderSubmission>(&body)) {
        const OrderAnswer answer = deliver_submission(*submission);
        check_answer(*request, answer);
        post_message({request, answer});
      } else if (network.now_ms < request->deadline_ms) {
        deliver_answer(request->client, std::get<OrderAnswer>(body));
      }
    }
  }

  void check_answer(Request& request, const OrderAnswer& answer) {
    if (answer.order_id != 0 && request.stored_ms == INT64_MAX) {
      request.stored_ms = network.now_ms;
      log_event(fmt::format("{} is stored", request.id));
      check_overtaking(request);
    }
    if (request.fields.action == kLockout && !answer.refusal.empty()) {
      for (const char* owner : {"'crew 0'", "'crew 1'", "'crew 2'", "'unknown'"}) {
        EXPECT_THAT(answer.refusal, HasSubstr(owner));
      }
    }
  }

  // A request whose program has exited must not follow an order that was given after that exit.
  void check_overtaking(const Request& request) const {
    for (const Request& later : requests) {
      const bool has_conflict =
          request.fields.action == kOverride ||
          (request.fields.action == kLockout && later.fields.author == request.fields.author);
      EXPECT_FALSE(has_conflict && later.client.given_ms > request.deadline_ms &&
                   later.stored_ms < request.stored_ms)
          << "order " << request.id << " was taken after the later order " << later.id;
    }
  }

  // For an override that a command has just taken out of the module, leaving it empty.
  bool may_override_have_ended(const Request& order) const {
    return order.stored_ms <= module_change_ms || std::ranges::any_of(requests, [&](const Request& other) {
             if (other.fields.action == kRelease) {
               return other.fields.target_id == order.id ||
                      (other.fields.target_id == 0 && other.fields.author == order.fields.author &&
                       other.client.given_ms >= order.stored_ms);
             }
             return other.stored_ms != INT64_MAX && other.stored_ms >= order.stored_ms &&
                    other.fields.action == kLockout;
           });
  }

  bool is_held(const Request& request) const { return read_order_set(target.actuator).contains(request.id); }

  // By a release that was given after it was stored, and names it, its author or a lockout that replaces it.
  bool may_be_released(const Request& lockout) const {
    return std::ranges::any_of(requests, [&](const Request& release) {
      const uint32_t target_id = release.fields.target_id;
      return release.fields.action == kRelease && release.fields.author == lockout.fields.author &&
             release.client.given_ms >= lockout.stored_ms &&
             (target_id == 0 ||
              std::ranges::find(requests, target_id, &Request::id)->stored_ms >= lockout.stored_ms);
    });
  }

  // Whether an operator has been told that `order` is refused or has ended.
  bool is_known_to_have_ended(const Request& order) const {
    const OrderAnswer answer = order.client.get_answer();
    const auto is_its_release = [&](const Request& release) {
      return release.fields.action == kRelease &&
             release.client.get_answer().state == OrderState::kAcknowledged &&
             (release.fields.target_id == order.id ||
              (release.fields.target_id == 0 && release.fields.author == order.fields.author &&
               answer.is_replicated && order.deadline_ms < release.client.given_ms));
    };
    return (!answer.refusal.empty() && !order.client.exchange.may_be_stored()) ||
           (order.fields.action == kOverride && answer.is_replicated &&
            answer.state >= OrderState::kSuperseded) ||
           std::ranges::any_of(requests, is_its_release);
  }

  void check_opened_latch() {
    for (const Request& request : requests) {
      EXPECT_FALSE(request.fields.action == kLockout && request.was_held && !may_be_released(request))
          << "the latch opened under lockout " << request.id;
    }
  }

  void check_final_states() {
    for (const StoredOrder& order : read_orders()) {
      if (order.is_final() || final_states.contains(order.id)) {
        EXPECT_EQ(final_states.try_emplace(order.id, order.state).first->second, order.state) << order.id;
      }
    }
  }

  void run_period(bool has_faults) {
    if (has_faults && random.draw_bool(0.04)) {
      start_request();
    }
    if (has_faults && random.draw_bool(0.02)) {
      inject_site_fault();
    }
    if (has_faults && random.draw_bool(0.004)) {
      restart_historian();
    }
    const OrderSet previous = read_order_set(target.actuator);
    exchange_messages();
    network.run_for(5);
    module_change_ms = has_seen_latch ? module_change_ms : network.now_ms;
    has_seen_latch |= target.log.has_value();
    if (target.log && target.actuator.orders.is_latched_locally) {
      site_latch_seen_ms = network.now_ms - 5000;
    }
    if (read_order_set(target.actuator) != previous) {
      log_event(fmt::format("held {}", fmt::join(list_held_ids(), " ")));
    }
    EXPECT_TRUE(!is_latched_locally ||
                (target.actuator.is_locked_out && target.actuator.orders.is_latched_locally))
        << "a latch that was set at the site opened";
    if (network.now_ms % 60'000 == 0) {
      check_final_states();
    }
    if (previous.is_locked_out && !target.actuator.is_locked_out) {
      check_opened_latch();
    }
    for (Request& request : requests) {
      EXPECT_FALSE(is_held(request) && !previous.contains(request.id) && is_known_to_have_ended(request))
          << "order " << request.id << " came into force after its end";
      EXPECT_FALSE(request.fields.action == kOverride && is_held(request) && !previous.contains(request.id) &&
                   request.stored_ms < site_latch_seen_ms)
          << "override " << request.id << " came into force after a site's latch";
      EXPECT_FALSE(request.fields.action == kOverride && previous.contains(request.id) &&
                   list_held_ids().empty() &&
                   network.now_ms < request.stored_ms + request.fields.duration_ms &&
                   !may_override_have_ended(request))
          << "override " << request.id << " ended without a cause";
      request.was_sampled |= target.log && previous.contains(request.id);
      request.was_held |= is_held(request);
    }
  }

  void check_final_state() {
    EXPECT_THAT(read_states(), testing::Not(testing::Contains(OrderState::kPending)));
    const std::vector<ActiveOrderStatus> listed = read_active_orders();
    const std::vector<StoredOrder> stored_orders = read_orders();
    for (const Request& request : requests) {
      const bool is_lockout = request.fields.action == kLockout;
      const bool is_in_force = is_held(request) && (is_lockout || read_held_override().remaining_ms > 0);
      EXPECT_EQ(std::ranges::count(listed, request.id, &ActiveOrderStatus::id) > 0, is_in_force)
          << request.id;
      EXPECT_FALSE(is_in_force && is_known_to_have_ended(request))
          << "order " << request.id << " stays in force";
      EXPECT_FALSE(request.was_sampled && request.client.get_answer().state == OrderState::kExpired)
          << "override " << request.id << " acted, and was answered as expired";
      // Most clients have exited before the expiry.
      const auto stored = std::ranges::find(stored_orders, request.id, &StoredOrder::id);
      EXPECT_FALSE(request.was_sampled && stored != stored_orders.end() &&
                   stored->state == OrderState::kExpired)
          << "override " << request.id << " acted, and is stored as expired";
      if (is_lockout && request.client.get_answer().is_replicated && !may_be_released(request)) {
        EXPECT_GT(std::ranges::count(listed, request.fields.author, &ActiveOrderStatus::author), 0)
            << "lockout " << request.id << " is lost";
      }
    }
  }

  void run_search() {
    const int64_t healed_ms = network.now_ms + kFaultPhaseMs;
    while (network.now_ms < healed_ms && !HasFailure()) {
      run_period(true);
    }
    target.is_cut_off = false;
    target.boot();
    while (network.now_ms < healed_ms + kRecoveryPhaseMs && !HasFailure()) {
      run_period(false);
    }
    if (!HasFailure()) {
      check_final_state();
    }
    EXPECT_FALSE(HasFailure()) << history << describe_orders();
  }

  bool favours_overrides = false;  // Few lockouts and latches, and losses of the site's disk.
  Random random{derive_seed(GetParam(), 1)};
  uint32_t crew_count = 1 + random.draw_index(3);
  std::deque<Request> requests;
  std::map<uint32_t, OrderState> final_states;  // That the present store has had.
  bool is_latched_locally = false;              // As the person at the site has left it.
  std::multimap<int64_t, Message> messages;     // By time of arrival.
  int64_t site_latch_seen_ms = 0;               // Of the last sample that showed such a latch.
  // No controller can notice a latch that is cleared and set again between two of its samples.
  bool has_seen_latch = true;
  int64_t module_change_ms =
      0;  // When the controller last had yet to see a change that was made at the site.
  std::string history;
};

TEST_P(OrderSearch, P1TheLatchAndTheAnswersFollowTheOrders) { run_search(); }

TEST_P(OrderSearch, OverridesFollowTheOrdersAtASiteThatLosesDisks) {
  favours_overrides = true;
  run_search();
}

const uint64_t kFirstSeed = read_setting("STORMMESH_FIRST_SEED", 1);
INSTANTIATE_TEST_SUITE_P(Seeds, OrderSearch,
                         testing::Range(kFirstSeed, kFirstSeed + read_setting("STORMMESH_SEED_COUNT", 20)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace stormmesh::test
