#include "services/historian/server/historian_server.h"

#include <fmt/format.h>

#include <algorithm>

#include "platform/configuration/management.h"
#include "platform/support/extended_message.h"
#include "services/historian/backup/store_move.h"
#include "services/historian/store/alarm_submission.h"

namespace stormmesh {
namespace {

constexpr int64_t kTickPeriodMs = kSamplePeriod.count();
constexpr int64_t kMaxRetryPeriodMs = 86'400'000;
constexpr size_t kMaxTextBytes = 1000;
constexpr size_t kMaxAlarmNonceCount = 4096;

// `time_ms` is -1 or more.
int64_t find_next_multiple(int64_t time_ms, int64_t period_ms) {
  return (time_ms + period_ms) / period_ms * period_ms;
}

}  // namespace

HistorianServer::HistorianServer(ServerSettings settings, CommitSchedule schedule,
                                 OptionsFactory make_options, FailureHandler handle_failure)
    : settings_(std::move(settings)),
      schedule_(schedule),
      make_options_(std::move(make_options)),
      handle_failure_(std::move(handle_failure)) {}

void HistorianServer::open_store(int64_t now_ms) {
  if (historian_) {
    return;
  }
  last_advance_ms_ = now_ms - 1;
  has_reported_damage_ = false;
  HistorianOptions options = make_options_();
  options.keys = settings_.keys;
  options.historian_index = settings_.historian_index;
  options.peer_indices = settings_.peer_indices;
  options.boot_ms = now_ms;
  options.resumed_heartbeat_ms = std::exchange(resumed_heartbeat_ms_, std::nullopt);
  options.clock_step_ms = clock_step_ms_;
  try {
    std::erase_if(previous_stores_, std::bind_front(is_same_store, settings_.store));
    if (!previous_stores_.empty()) {
      carry_over_previous_stores(now_ms);
    }
    options.has_unmerged_store = !previous_stores_.empty();
    historian_.emplace(settings_.store, settings_.catalogue, std::move(options));
    clock_step_ms_ = 0;
  } catch (const std::runtime_error& error) {
    handle_failure_(error);
  }
}

// Throws if the new store fails, so that the next opening tries again.
void HistorianServer::carry_over_previous_stores(int64_t now_ms) {
  std::vector<std::string> warnings;
  for (auto location = previous_stores_.begin(); location != previous_stores_.end();) {
    const bool is_complete =
        carry_over_history(*location, settings_.store, settings_.catalogue, settings_.keys, warnings);
    location = is_complete ? previous_stores_.erase(location) : std::next(location);
  }
  if (!warnings.empty()) {
    handle_failure_(std::runtime_error(fmt::format("the old store: {}", fmt::join(warnings, "; "))));
  }
  schedule_retry(now_ms);
}

void HistorianServer::schedule_retry(int64_t now_ms) {
  next_retry_ms_ = now_ms + retry_period_ms_;
  retry_period_ms_ =
      previous_stores_.empty() ? kFirstRetryPeriodMs : std::min(2 * retry_period_ms_, kMaxRetryPeriodMs);
}

// A silent server must not delay orders, so a thread waits for it.
void HistorianServer::probe_previous_stores(int64_t now_ms) {
  if (!probe_.valid()) {
    const bool has_server = std::ranges::any_of(previous_stores_, [](const StoreLocation& location) {
      return std::holds_alternative<PostgresUri>(location);
    });
    probe_ = std::async(
        has_server ? std::launch::async : std::launch::deferred,
        [locations = previous_stores_] { return std::ranges::any_of(locations, can_open_old_store); });
  }
  if (probe_.wait_for(std::chrono::seconds(0)) != std::future_status::timeout) {
    probe_.get() ? suspend_store(now_ms) : schedule_retry(now_ms);
  }
}

void HistorianServer::close_store(int64_t now_ms) {
  use_store([&](Historian& historian) { historian.commit(now_ms); });
  historian_.reset();
  last_advance_ms_ = -1;
}

// The next opening need not catch up, if it finds the store as it was left.
void HistorianServer::suspend_store(int64_t now_ms) {
  use_store([&](Historian& historian) {
    historian.commit(now_ms);
    resumed_heartbeat_ms_ =
        historian.needs_restart() ? std::nullopt : std::optional(historian.get_heartbeat_ms());
  });
  discard_historian();
  last_advance_ms_ = -1;
}

void HistorianServer::discard_historian() {
  if (historian_) {
    historian_->expect_reopening();
    historian_.reset();
  }
}

void HistorianServer::step_clock(int64_t old_ms, int64_t new_ms) {
  suspend_store(old_ms);
  clock_step_ms_ += new_ms - old_ms;
}

void HistorianServer::change_settings(int64_t now_ms, ServerSettings settings) {
  if (settings.store != settings_.store || settings.catalogue != settings_.catalogue ||
      settings.peer_indices != settings_.peer_indices) {
    suspend_store(now_ms);
  }
  const StoreLocation old_store = std::exchange(settings_, std::move(settings)).store;
  use_store([&](Historian& historian) { historian.set_keys(settings_.keys); });
  if (old_store != settings_.store) {
    add_previous_store(old_store);
    open_store(now_ms);
  }
}

int64_t HistorianServer::get_next_timer_ms() const {
  if (historian_ && historian_->has_full_batch()) {
    return last_advance_ms_;
  }
  return std::min(find_next_multiple(last_advance_ms_, schedule_.awaited_period_ms),
                  find_next_multiple(last_advance_ms_, kTickPeriodMs));
}

void HistorianServer::advance(int64_t now_ms) {
  if (now_ms < get_next_timer_ms()) {
    return;
  }
  if (historian_ && !previous_stores_.empty() && now_ms >= next_retry_ms_) {
    probe_previous_stores(now_ms);
  }
  if (historian_ && (historian_->needs_restart() || has_reported_damage_)) {
    use_store([&](Historian& historian) { historian.commit(now_ms); });
    discard_historian();
  }
  open_store(now_ms);
  const int64_t previous_ms = std::exchange(last_advance_ms_, now_ms);
  const auto is_due = [&](int64_t period_ms) { return now_ms >= find_next_multiple(previous_ms, period_ms); };
  use_store([&](Historian& historian) {
    if (historian.is_commit_urgent() || historian.has_full_batch() ||
        is_due(historian.is_commit_awaited(now_ms) ? schedule_.awaited_period_ms : schedule_.period_ms)) {
      schedule_.is_pipelined ? historian.begin_commit(now_ms) : historian.commit(now_ms);
    }
    if (is_due(kTickPeriodMs)) {
      historian.handle_tick(now_ms);
    }
  });
}

std::vector<uint8_t> HistorianServer::handle_message(int64_t now_ms, EndpointId peer, Channel channel,
                                                     std::span<const uint8_t> payload) {
  std::vector<uint8_t> reply;
  use_store([&](Historian& historian) {
    const bool is_site = peer < settings_.catalogue.size();
    if (is_site && channel == Channel::kBackhaul &&
        (settings_.catalogue[peer].is_gateway || (!payload.empty() && payload[0] == kReplicaFrameTag))) {
      historian.handle_message(now_ms, peer, payload);
    } else if (is_site && channel == Channel::kEpoch) {
      // The first release sent no bytes.
      const auto request =
          decode_extended_message<EpochRequest>(payload, sizeof(EpochRequest)).value_or(EpochRequest{});
      if (request.running_epoch != 0) {
        historian.handle_site_boot(peer, request.running_epoch, request.boot_id);
      }
      const uint32_t config_version =
          historian.handle_config_version(peer, request.config_version, request.is_config_installed);
      if (const std::optional<uint32_t> epoch =
              historian.answer_epoch_request(now_ms, peer, request.needs_epoch, request.boot_id)) {
        reply = encode_message(EpochAnswer{*epoch, request.needs_epoch, config_version});
      }
    } else if (peer == kCommissionerId && channel == Channel::kStoredKeys) {
      if (std::optional<StoredKeys> message = decode_message<StoredKeys>(payload)) {
        std::erase_if(message->sites, [&](SiteIndex site) { return site >= settings_.catalogue.size(); });
        message->sites.resize(std::min(message->sites.size(), StoredKeys::kMaxSiteCount));
        message->last_keys.clear();
        for (const SiteIndex site : message->sites) {
          message->last_keys.push_back(pack_key(historian.get_last_key(site)));
        }
        reply = encode_message(*message);
      }
    } else if (peer == kCommissionerId && channel == Channel::kBackupReport) {
      reply = answer_backup_report(now_ms, payload, historian);
    } else if (const std::optional<size_t> index = find_historian_index(peer);
               index && channel == Channel::kPeers) {
      historian.handle_peer_message(now_ms, *index, payload);
    } else if (peer == kOperatorId && channel == Channel::kAlarmActions) {
      reply = answer_alarm_submission(payload, historian);
    } else if (peer == kOperatorId) {
      if (const std::optional<OrderSubmission> submission = decode_message<OrderSubmission>(payload)) {
        reply = encode_message(answer_submission(now_ms, *submission, historian));
      }
    }
  });
  return reply;
}

// A delayed repeat of a shelving must not undo a later unshelving, so each nonce is stored once.
std::vector<uint8_t> HistorianServer::answer_alarm_submission(std::span<const uint8_t> payload,
                                                              Historian& historian) {
  const std::optional<AlarmSubmission> submission = decode_message<AlarmSubmission>(payload);
  if (!submission || submission->kind > AlarmActionKind::kUnshelve) {
    return {};
  }
  if (std::ranges::count(alarm_nonces_, submission->nonce) == 0) {
    std::vector<AlarmAction> actions;
    for (const AlarmOccurrence& occurrence : submission->occurrences) {
      actions.push_back(
          {submission->kind, occurrence, submission->author, submission->time_ms, submission->until_ms});
    }
    historian.store_alarm_actions(actions);
    if (alarm_nonces_.push_back(submission->nonce); alarm_nonces_.size() > kMaxAlarmNonceCount) {
      alarm_nonces_.pop_front();
    }
  }
  return encode_message(AlarmAnswer{submission->nonce});
}

std::vector<uint8_t> HistorianServer::answer_backup_report(int64_t now_ms, std::span<const uint8_t> payload,
                                                           Historian& historian) {
  const std::optional<BackupReportChunk> chunk = decode_message<BackupReportChunk>(payload);
  if (!chunk) {
    return {};
  }
  return encode_message(backup_reports_.add_chunk(*chunk, [&](const BackupReport& report) {
    historian.store_backup_report(now_ms, report);
    has_reported_damage_ |= !report.damaged_sites.empty();
  }));
}

OrderAnswer HistorianServer::answer_submission(int64_t now_ms, const OrderSubmission& submission,
                                               Historian& historian) const {
  OrderAnswer answer = historian.answer_submission(now_ms, submission, settings_.shadow_sites);
  answer.refusal = answer.refusal.substr(0, kMaxTextBytes);
  answer.warning = answer.warning.substr(0, kMaxTextBytes);
  return answer;
}

}  // namespace stormmesh
