#include "services/historian/orders/order_admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "core/protocol/record.h"
#include "platform/support/input_error.h"
#include "platform/support/random.h"
#include "platform/support/text_file.h"
#include "services/historian/orders/author_name.h"
#include "services/historian/orders/lockout_replacement.h"

namespace stormmesh {
namespace {

std::string describe_orders(const std::vector<const StoredOrder*>& orders) {
  std::vector<std::string> texts;
  texts.reserve(orders.size());
  for (const StoredOrder* order : orders) {
    texts.push_back(
        fmt::format("{} {} by '{}'", get_order_action_name(order->action), order->id, order->get_owner()));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

// The local latch takes no slot.
bool fills_module(const std::vector<const StoredOrder*>& lockouts) {
  const auto has_slot = [](const StoredOrder* lockout) { return !is_local_latch_id(lockout->id); };
  return std::ranges::count_if(lockouts, has_slot) - list_duplicate_lockouts(lockouts).size() >=
         kMaxLockoutCount;
}

std::string describe_full_module(const std::string& asset, const StoredOrder& lockout,
                                 const std::vector<const StoredOrder*>& others) {
  return fmt::format("{}: it is NOT locked for '{}', since an actuator holds at most {} lockouts: {}", asset,
                     lockout.author, kMaxLockoutCount, describe_orders(others));
}

// An author's new lockout replaces their last one, so that repeats of a command do not fill the I/O module.
// It has a new id all the same, since a release of the last one may be on its way.
uint32_t find_replaced_lockout(const StoredOrder& lockout, const Admission& admission) {
  const std::vector<const StoredOrder*> lockouts = admission.entry.list_lockouts();
  for (const StoredOrder* other : lockouts) {
    if (is_same_author(other->author, lockout.author) &&
        admission.compare_order(*other) == Precedence::kEarlier &&
        !admission.entry.has_successor(lockout.id)) {
      return other->id;
    }
  }
  if (fills_module(lockouts) && admission.is_entry_current &&
      !admission.entry.get_held_orders().contains(lockout.id)) {
    throw InputError(describe_full_module(admission.asset, lockout, lockouts) +
                     ". Do not start work; send it again after one is released");
  }
  return 0;
}

std::vector<const StoredOrder*> find_release_targets(int64_t now_ms, const OrderRequest& request,
                                                     const Admission& admission) {
  const std::string& owner = request.owner.empty() ? request.author : request.owner;
  std::vector<const StoredOrder*> targets;
  std::vector<const StoredOrder*> others;
  for (const auto& [id, order] : admission.entry.orders) {
    const bool is_override = order.action == OrderAction::kOverride;
    // Anyone may replace an override, so its id is enough to end it.
    const bool is_named =
        request.target_id == 0
            ? is_same_author(order.get_owner(), owner)
            : request.target_id == id && (is_override || is_displayed_as(order.get_owner(), owner));
    if (is_named && (request.target_id != 0 || admission.entry.is_live(order) ||
                     admission.entry.may_take_effect(order))) {
      targets.push_back(&order);
    } else if (admission.entry.is_live(order) && (!is_override || now_ms < order.expires_at_ms)) {
      others.push_back(&order);
    }
  }
  // A withdrawn override is answered as pending until its site has refused it, so its release is no error.
  for (const uint32_t id : admission.entry.sent_override_ids) {
    if (const StoredOrder* withdrawn = admission.entry.find_order(id);
        targets.empty() && request.target_id == 0 && !others.empty() &&
        is_same_author(withdrawn->author, owner)) {
      targets.push_back(withdrawn);
    }
  }
  if (targets.empty() && (request.target_id != 0 || !others.empty())) {
    throw InputError(fmt::format(
        "{}: '{}' has no {} on it. It has {}. To end another author's order, name that author as the owner",
        admission.asset, owner,
        request.target_id != 0 ? fmt::format("order {}", request.target_id) : "lockout or override",
        others.empty() ? "none in force" : describe_orders(others)));
  }
  std::erase_if(targets, [](const StoredOrder* order) { return is_release(order->action); });
  if (std::erase_if(targets, [](const StoredOrder* order) { return is_local_latch_id(order->id); }) > 0 &&
      targets.empty()) {
    throw InputError(
        fmt::format("{}: its local latch is set, and can be cleared only at the site", admission.asset));
  }
  if (request.target_id == 0) {
    // An order's replacement may be in transit even if it has been superseded since.
    std::set<const StoredOrder*> replacements_of_held;
    for (const StoredOrder*& target : targets) {
      const StoredOrder* last = &admission.entry.find_last_replacement(*target);
      // One execution frees one slot, and a linked successor may have been sent without replacing this one.
      if (target->successor_id == 0 && (!admission.entry.get_held_orders().contains(target->id) ||
                                        replacements_of_held.insert(last).second)) {
        target = last;
      }
    }
  }
  // The operator waits for the release of the last, which is the most likely to be in transit.
  std::ranges::sort(targets, {},
                    [](const StoredOrder* order) { return std::pair(order->sequence, order->id); });
  targets.erase(std::unique(targets.begin(), targets.end()), targets.end());
  return targets;
}

// A release with nothing to end only changes the version. Its repeats name the first as their target, so that
// one of them acknowledges all, and their copies record that.
uint32_t find_repeated_release(const StoredOrder& release, const ActuatorOrders& entry) {
  for (const StoredOrder* other : entry.list_open_orders()) {
    if (is_release(other->action) && other->target_id == 0 && other->state == OrderState::kPending &&
        other->id != release.id && is_same_author(other->author, release.author)) {
      return other->id;
    }
  }
  return 0;
}

std::vector<StoredOrder> admit_release(const OrderRequest& request, StoredOrder requested,
                                       const Admission& admission) {
  const std::vector targets = find_release_targets(requested.submitted_ms, request, admission);
  if (request.target_id == 0 && !request.is_age_known) {
    throw InputError(
        fmt::format("{}: this request does not show how long it has waited, so it must name the order to "
                    "end, as `order` or "
                    "--order. That name has {}",
                    admission.asset, targets.empty() ? "none" : describe_orders(targets)));
  }
  std::vector<StoredOrder> releases;
  Precedence precedence = Precedence::kEarlier;
  for (const StoredOrder* target : targets) {
    releases.push_back(make_release_part(requested, *target));
    precedence = request.target_id == 0 ? std::max(precedence, admission.compare_order(*target)) : precedence;
  }
  if (precedence == Precedence::kLater) {
    throw InputError(fmt::format("{}: it was locked out or overridden after this release was sent: {}",
                                 admission.asset, describe_orders(targets)));
  }
  if (precedence == Precedence::kUnknown) {
    return {};
  }
  if (releases.empty()) {
    // An override that only the I/O module remembers.
    const OrderSet held = admission.entry.get_held_orders();
    requested.target_id =
        held.is_locked_out || admission.entry.orders.contains(held.ids[0]) ? 0 : held.ids[0];
    requested.target_id =
        requested.target_id != 0 ? requested.target_id : find_repeated_release(requested, admission.entry);
    return {requested};
  }
  releases.back().id = requested.id;
  return releases;
}

}  // namespace

bool is_module_full(const ActuatorOrders& entry) { return fills_module(entry.list_lockouts()); }

uint32_t derive_release_part_id(uint32_t release_id, uint32_t target_id) {
  return derive_order_id(derive_seed(release_id, target_id));
}

StoredOrder make_release_part(const StoredOrder& release, const StoredOrder& target) {
  const bool is_removal =
      target.action == OrderAction::kLockout && !is_same_author(target.author, release.author);
  return {.id = derive_release_part_id(release.id, target.id),
          .site = release.site,
          .actuator_index = release.actuator_index,
          .action = is_removal ? OrderAction::kRemove : OrderAction::kRelease,
          .author = release.author,
          .submitted_ms = release.submitted_ms,
          .target_id = target.id};
}

// A revoked site has its asset still, unless a site in service has taken it over.
OrderRequest resolve_submission(SessionTime now, const Catalogue& catalogue,
                                const OrderSubmission& submission) {
  OrderRequest request{.action = submission.action,
                       .setting = submission.setting,
                       .duration_ms = submission.duration_ms,
                       .author = submission.author,
                       .request_id = static_cast<int64_t>(submission.nonce),
                       .age_ms = submission.age_ms,
                       .target_id = submission.target_id,
                       .owner = submission.owner};
  const std::optional<OrderTicket>& ticket = submission.ticket;
  request.is_age_known = ticket && ticket->is_age_known;
  request.is_dry_run = ticket && ticket->given.session_id != now.session_id;
  if (ticket && !request.is_dry_run) {
    const int64_t max_age_ms =
        now.time_ms - std::clamp(ticket->given.time_ms, -kMaxRecordTimeMs, now.time_ms);
    request.transit_ms = max_age_ms - std::clamp<int64_t>(submission.age_ms, 0, max_age_ms);
    // No release can name a lockout that has never been stored, so it may replace any of its author's.
    const bool is_new_lockout = request.action == OrderAction::kLockout && !ticket->may_be_stored;
    request.age_ms = is_new_lockout ? 0 : max_age_ms;
    request.age_error_ms = is_new_lockout ? 0 : request.transit_ms;
  }
  for (size_t site = 0; site < catalogue.size(); ++site) {
    for (size_t index = 0; index < catalogue[site].actuators.size(); ++index) {
      if (equals_ignoring_case(catalogue[site].actuators[index], submission.asset) &&
          (request.site == kNoSite || catalogue[request.site].is_retired)) {
        request.site = site;
        request.actuator_index = index;
      }
    }
  }
  if (request.site == kNoSite) {
    throw InputError(fmt::format("asset '{}' is not a link that a controller drives", submission.asset));
  }
  return request;
}

void validate_request(const Catalogue& catalogue, const OrderRequest& request) {
  if (request.site >= catalogue.size() ||
      request.actuator_index >= catalogue[request.site].actuators.size()) {
    throw InputError(fmt::format("site {} has no actuator {}", request.site, request.actuator_index));
  }
  const std::string& asset = catalogue[request.site].actuators[request.actuator_index];
  if (request.author.size() > kMaxAuthorSize || normalise_author(request.author).empty() ||
      request.author.find('\0') != std::string::npos) {
    throw InputError(
        fmt::format("{}: the author must be 1 to {} bytes of text, and not blank", asset, kMaxAuthorSize));
  }
  if (request.action > OrderAction::kRelease) {
    throw InputError(fmt::format("{}: action {} is unknown", asset, static_cast<int>(request.action)));
  }
  if (request.action != OrderAction::kOverride) {
    return;
  }
  if (!(request.setting >= 0 && request.setting <= 1)) {
    throw InputError(fmt::format("{}: the setting is {}; it must be from 0 to 1", asset, request.setting));
  }
  if (request.duration_ms <= 0 || request.duration_ms > kMaxOverrideMs) {
    throw InputError(fmt::format("{}: the override lasts {} ms; it must be above 0 and at most {} ms", asset,
                                 request.duration_ms, kMaxOverrideMs));
  }
}

StoredOrder make_requested_order(int64_t now_ms, uint32_t id, const OrderRequest& request) {
  const bool is_override = request.action == OrderAction::kOverride;
  return {.id = id,
          .site = request.site,
          .actuator_index = request.actuator_index,
          .action = request.action,
          .setting = is_override ? request.setting : 0,
          .expires_at_ms = is_override ? now_ms + request.duration_ms : 0,
          .author = request.author,
          .submitted_ms = now_ms};
}

std::vector<StoredOrder> admit_request(const OrderRequest& request, StoredOrder requested,
                                       const Admission& admission) {
  if (request.action == OrderAction::kRelease) {
    return admit_release(request, std::move(requested), admission);
  }
  if (request.action == OrderAction::kLockout) {
    requested.target_id = find_replaced_lockout(requested, admission);
  } else if (const std::vector lockouts = admission.entry.list_lockouts(); !lockouts.empty()) {
    throw InputError(fmt::format("{}: the actuator is locked out; release it first: {}", admission.asset,
                                 describe_orders(lockouts)));
  } else {
    requested.base_version = kUnboundVersion;
  }
  return {requested};
}

std::string compose_warning(const Catalogue& catalogue, const ActuatorOrders& entry,
                            const StoredOrder& order) {
  const CatalogueSite& site = catalogue[order.site];
  const std::string& asset = site.actuators[order.actuator_index];
  if (site.is_retired) {
    return fmt::format(
        "site {} has been revoked or removed, so no order reaches {} until it has a controller again. "
        "Isolate it "
        "at the site",
        site.name, asset);
  }
  std::vector<const StoredOrder*> lockouts = entry.list_lockouts();
  // One that was taken while the historian was catching up could not be refused.
  const OrderSet held = entry.get_held_orders();
  if (!held.contains(order.id) && std::erase(lockouts, &order) > 0 && fills_module(lockouts)) {
    return describe_full_module(asset, order, lockouts) + ". It stays pending until one is released";
  }
  if (!is_release(order.action) || lockouts.empty()) {
    return "";
  }
  const bool is_latched =
      std::ranges::any_of(lockouts, [&](const StoredOrder* lockout) { return held.contains(lockout->id); });
  return fmt::format("{} {}: {}", asset,
                     is_latched ? "stays locked out" : "is NOT locked yet by what is still pending",
                     describe_orders(lockouts));
}

}  // namespace stormmesh
