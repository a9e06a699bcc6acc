#include "operations/dashboard/account_synchroniser.h"

#include <condition_variable>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kExchangePeriod{2};

void synchronise_once(AccountStore& store, FaultLog& faults) {
  try {
    const ExchangeResult result = store.synchronise_accounts();
    if (!result.isolation_cause.empty()) {
      faults.report_fault(result.isolation_cause);
    } else if (result.unconfirmed_addresses.empty() || !store.read_accounts()->are_logins_required()) {
      faults.clear_fault();
    } else {
      faults.report_fault(fmt::format("no confirmation from the historian at {}",
                                      fmt::join(result.unconfirmed_addresses, " or at ")));
    }
  } catch (const std::exception& error) {
    faults.report_fault(error.what());
  }
}

bool lacks_accounts(AccountStore& store) {
  try {
    return !store.read_accounts()->are_logins_required();
  } catch (const InputError&) {
    return false;
  }
}

}  // namespace

std::jthread start_account_synchroniser(AccountStore& store) {
  FaultLog faults("copies of the accounts");
  store.run_continuously({});
  synchronise_once(store, faults);
  // Without accounts nothing is served before an answer. The second exchange has a longer timeout.
  if (!store.get_contact().has_answered && lacks_accounts(store)) {
    synchronise_once(store, faults);
  }
  return std::jthread([&store, faults](const std::stop_token& stop_token) mutable {
    store.run_continuously(stop_token);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    while (!timer.wait_for(lock, stop_token, kExchangePeriod, [&] { return stop_token.stop_requested(); })) {
      synchronise_once(store, faults);
    }
  });
}

}  // namespace stormmesh
