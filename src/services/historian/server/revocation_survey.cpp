#include "services/historian/server/revocation_survey.h"

#include <algorithm>
#include <utility>

#include "platform/configuration/revocation_message.h"
#include "platform/drivers/diagnostics.h"
#include "platform/drivers/entropy.h"

namespace stormmesh {
namespace {

constexpr int64_t kIdleRoundPeriodUs = 2'000'000;
// Above the period in which each gateway answers.
constexpr int64_t kMinSilenceUs = 3'000'000;
// The command of an order waits 15 s for a gateway's copy.
constexpr int64_t kMaxWithholdingUs = 10'000'000;
// The gateways send again what is dropped.
constexpr size_t kMaxDeferredCount = 16'384;

// Apart from the gateways, only the historians have an address.
std::vector<EndpointId> list_witnesses(const HistorianConfig& config) {
  std::vector<EndpointId> witnesses;
  for (const LinkPeer& link : config.links) {
    if (link.address) {
      witnesses.push_back(link.id);
    }
  }
  return witnesses;
}

// As KeyIssuer does, but with keys that nobody has.
void apply_revocation(const Revocation& revocation, HistorianConfig& config) {
  HistorianSite& site = config.sites[revocation.id];
  for (SiteKeys* keys : {&site.keys.current, &site.keys.alternate}) {
    keys->generation += kRevocationStep;
    draw_random_bytes(keys->order_key);
    draw_random_bytes(keys->record_key);
  }
  site.catalogue.is_retired = true;
  std::erase_if(config.links, [&](const LinkPeer& link) { return link.id == revocation.id; });
  config.revocations.push_back(revocation);
}

}  // namespace

void RevocationSurvey::record_message(int64_t now_us, EndpointId sender, const HistorianConfig& config) {
  if (sender >= config.sites.size()) {
    return;
  }
  if (now_us - last_gateway_us_ >= kMinSilenceUs && !is_deferring()) {
    round_count_ = 0;
    next_round_us_ = now_us;
    recent_witnesses_.clear();
    // The paths may return one at a time, and that of a revoked gateway first.
    silence_end_us_ = silence_end_us_.value_or(now_us);
  }
  if (config.sites[sender].catalogue.is_gateway) {
    last_gateway_us_ = now_us;
  }
}

void RevocationSurvey::advance(int64_t now_us, const HistorianConfig& config, LinkEndpoint& endpoint) {
  if (silence_end_us_ && now_us - *silence_end_us_ >= kMaxWithholdingUs) {
    silence_end_us_.reset();
  }
  if (now_us < next_round_us_) {
    return;
  }
  RevocationMessage question;
  for (const Revocation& revocation : config.revocations) {
    question.sites.push_back(static_cast<SiteIndex>(revocation.id));
  }
  question.sites.resize(std::min(question.sites.size(), RevocationMessage::kMaxKnownSiteCount));
  const std::vector<EndpointId> witnesses = list_witnesses(config);
  for (const EndpointId witness : witnesses) {
    if (!is_deferring() || !recent_witnesses_.contains(witness)) {
      endpoint.send(witness, Channel::kManagement, encode_message(question));
    }
  }
  round_count_ = witnesses.empty() ? kDeferringRoundCount : std::min(round_count_ + 1, kDeferringRoundCount);
  next_round_us_ = now_us + (is_deferring() ? kRoundPeriodUs : kIdleRoundPeriodUs);
}

std::optional<HistorianConfig> RevocationSurvey::handle_answer(const LinkMessage& answer,
                                                               const HistorianConfig& config) {
  const std::optional<RevocationMessage> message = decode_message<RevocationMessage>(answer.payload);
  const std::vector<EndpointId> witnesses = list_witnesses(config);
  if (!message || !message->is_answer || message->sites.size() != message->notices.size() ||
      std::ranges::count(witnesses, answer.peer) == 0) {
    return std::nullopt;
  }
  std::optional<HistorianConfig> next;
  for (size_t index = 0; index < message->sites.size(); ++index) {
    const SiteIndex site = message->sites[index];
    if (site < config.sites.size() &&
        is_revocation_notice((next ? *next : config).sites[site].keys, message->notices[index])) {
      log_line("{} has been revoked, as the program with id {} proves", config.sites[site].catalogue.name,
               answer.peer);
      apply_revocation({site, message->notices[index]}, next ? *next : next.emplace(config));
    }
  }
  if (next) {
    next_round_us_ = 0;  // The witness may have more than fit in one answer.
    return next;
  }
  witnesses_.insert(answer.peer);
  recent_witnesses_.insert(answer.peer);
  if (std::ranges::all_of(witnesses, [&](EndpointId id) { return recent_witnesses_.contains(id); })) {
    round_count_ = kDeferringRoundCount;
  }
  return std::nullopt;
}

void RevocationSurvey::defer_message(const LinkMessage& message) {
  if (deferred_messages_.size() < kMaxDeferredCount) {
    deferred_messages_.push_back({message, {message.payload.begin(), message.payload.end()}});
  }
}

void RevocationSurvey::release_messages(const HistorianConfig& config,
                                        const LinkEndpoint::Handler& handle_message) {
  for (auto& [message, payload] : std::exchange(deferred_messages_, {})) {
    message.payload = payload;
    if (std::ranges::find(config.links, message.peer, &LinkPeer::id) != config.links.end()) {
      handle_message(message);
    }
  }
}

std::vector<SiteIndex> RevocationSurvey::list_unconfirmed_gateways(const HistorianConfig& config) const {
  std::vector<SiteIndex> gateways;
  const std::set<EndpointId>& answered = silence_end_us_ ? recent_witnesses_ : witnesses_;
  if (answered.size() > 1 || list_historian_indices(config.links).empty()) {
    return gateways;
  }
  const std::vector<EndpointId> witnesses = list_witnesses(config);
  for (const EndpointId id : witnesses) {
    if (witnesses.size() > 2 && id < config.sites.size() && answered.size() == answered.count(id)) {
      gateways.push_back(static_cast<SiteIndex>(id));
    }
  }
  return gateways;
}

}  // namespace stormmesh
