#include "operations/dashboard/account_synchroniser.h"

#include <condition_variable>

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kExchangePeriod{2};

void synchronise_once(AccountStore& store, FaultLog& faults) {
  try {
    const ExchangeResult result = store.synchronise_accounts();
    if (result.has_old_keys) {
      faults.report_fault(kOldKeysError);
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

}  // namespace

std::jthread start_account_synchroniser(AccountStore& store) {
  FaultLog faults("copies of the accounts");
  store.follow_rotated_keys();
  synchronise_once(store, faults);
  return std::jthread([&store, faults](const std::stop_token& stop_token) mutable {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    while (!timer.wait_for(lock, stop_token, kExchangePeriod, [&] { return stop_token.stop_requested(); })) {
      synchronise_once(store, faults);
    }
  });
}

}  // namespace stormmesh
