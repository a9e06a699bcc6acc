// Keeps the accounts of a running `watch` equal to those of every other machine.
#pragma once

#include <thread>

#include "operations/accounts/account_store.h"

namespace stormmesh {

// Calls AccountStore::synchronise_accounts once, and then periodically on the returned thread. Failures are
// logged.
std::jthread start_account_synchroniser(AccountStore& store);

}  // namespace stormmesh
