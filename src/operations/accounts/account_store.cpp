#include "operations/accounts/account_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "operations/deployment/deployment.h"
#include "platform/support/file.h"
#include "platform/support/file_stamp.h"
#include "services/historian/accounts/account_replica.h"

namespace stormmesh {
namespace {

constexpr std::chrono::seconds kLockTimeout{10};
constexpr std::chrono::milliseconds kLockRetryPeriod{10};

// Gives up after a timeout, since the holder may be stopped, and a lockout may be waiting.
FileDescriptor lock_file(const std::filesystem::path& path) {
  FileDescriptor file = open_file(path, O_RDONLY | O_CREAT | O_NOFOLLOW, 0600);
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  while (flock(file.get(), LOCK_EX | LOCK_NB) < 0) {
    if (errno != EWOULDBLOCK || std::chrono::steady_clock::now() >= deadline) {
      throw std::system_error(errno, std::generic_category(), "cannot lock " + path.string());
    }
    std::this_thread::sleep_for(kLockRetryPeriod);
  }
  return file;
}

// `watch` runs as the directory's owner, and must go on using a file that root has written.
void give_to_directory_owner(const std::filesystem::path& path) {
  if (geteuid() == 0) {
    struct stat directory {};
    check_system_call(stat(absolute(path).parent_path().c_str(), &directory), path.native());
    check_system_call(lchown(path.c_str(), directory.st_uid, directory.st_gid), path.native());
  }
}

}  // namespace

void write_login_marker(const std::filesystem::path& directory) {
  Deployment deployment(directory);
  deployment.get_record().requires_logins = true;
  deployment.save_record();
  give_to_directory_owner(Deployment::get_record_path(directory));
}

AccountStore::AccountStore(const std::filesystem::path& directory)
    : directory_(directory),
      path_(directory / "accounts.json"),
      exchange_(directory),
      has_contact_(!Deployment::is_deployment(directory)) {}

std::shared_ptr<const Accounts> AccountStore::read_accounts() {
  const std::lock_guard lock(mutex_);
  reload_changed_file();
  if (file_error_.empty()) {
    file_faults_.clear_fault();
  } else if (accounts_->are_logins_required()) {
    file_faults_.report_fault(file_error_ + "; the last known accounts stay in force");
  } else {
    throw InputError(file_error_);
  }
  if (!accounts_->are_logins_required() && has_login_marker()) {
    throw InputError(
        fmt::format("{} is missing or empty, and this deployment requires logins. Restore a backup, or add "
                    "the accounts again",
                    path_.string()));
  }
  return accounts_;
}

bool AccountStore::has_login_marker() {
  if (!has_login_marker_) {
    std::string stamp = read_file_stamp(Deployment::get_record_path(directory_));
    if (!stamp.empty() && stamp != record_stamp_) {
      has_login_marker_ = Deployment(directory_).get_record().requires_logins.value_or(false);
      record_stamp_ = std::move(stamp);
    }
  }
  return has_login_marker_;
}

void AccountStore::reload_changed_file() {
  try {
    std::string stamp = read_file_stamp(path_);
    if (stamp == file_stamp_) {
      return;
    }
    file_stamp_.reset();
    const AccountTable table = stamp.empty() ? AccountTable() : AccountTable::load_file(path_);
    merge_table(table);
    is_file_current_ = table == accounts_->get_table();
    file_stamp_ = std::move(stamp);
    file_error_.clear();
  } catch (const std::runtime_error& error) {
    file_error_ = error.what();
  }
}

void AccountStore::merge_table(const AccountTable& table) {
  AccountTable merged = accounts_->get_table();
  merged.merge_table(table);
  if (merged != accounts_->get_table()) {
    accounts_ = std::make_shared<const Accounts>(std::move(merged));
    is_file_current_ = false;
  }
}

// Without `mutex_` while it waits for another process or the disk, so that logins go on.
void AccountStore::change_accounts(const std::function<void(Accounts&)>& change) {
  const std::filesystem::path lock_path = path_.string() + ".lock";
  const FileDescriptor file_lock = lock_file(lock_path);
  give_to_directory_owner(lock_path);
  std::unique_lock lock(mutex_);
  file_stamp_.reset();
  reload_changed_file();
  if (!file_error_.empty()) {
    throw InputError(file_error_ + ". Replace the file with any copy, or delete it if a historian has one");
  }
  Accounts accounts = *accounts_;
  const bool lacks_marker = Deployment::is_deployment(directory_) && !has_login_marker();
  lock.unlock();
  change(accounts);
  if (lacks_marker && accounts.are_logins_required()) {
    const FileDescriptor deployment_lock = lock_deployment(directory_);
    write_login_marker(directory_);
  }
  accounts.get_table().save_file(follow_links(path_));
  give_to_directory_owner(path_);
  lock.lock();
  merge_table(accounts.get_table());
}

void AccountStore::restore_accounts(const AccountTable& table) {
  change_accounts([&](Accounts& accounts) {
    AccountTable merged = accounts.get_table();
    merged.merge_table(table);
    accounts = Accounts(std::move(merged));
  });
}

void AccountStore::update_replica_files(const ExchangeResult& result) {
  if (result.confirmed_count > 0) {
    OperatorLinks(directory_).locate_historian_file();
  }
  if (result.confirmed_count > 0 || result.unconfirmed_addresses.empty()) {
    return;
  }
  const Deployment deployment(directory_);
  std::vector config_paths{read_kept_path(directory_)};
  for (const size_t index : deployment.list_historian_indices()) {
    config_paths.push_back(deployment.get_historian_path(index));
  }
  for (const std::filesystem::path& config_path : config_paths) {
    const std::filesystem::path path =
        get_account_replica_path(config_path, deployment.get_record().deployment_id);
    try {
      if (!config_path.empty() && exists(path)) {
        AccountTable table = AccountTable::load_file(path);
        table.merge_table(read_accounts()->get_table());
        table.save_file(path);
        give_to_directory_owner(path);
      }
    } catch (const std::runtime_error& error) {
      log_line("warning: {}", error.what());
    }
  }
}

AccountStore::Contact AccountStore::get_contact() {
  const std::lock_guard lock(mutex_);
  return {std::chrono::steady_clock::now() - contact_time_, isolation_cause_, has_contact_};
}

ExchangeResult AccountStore::synchronise_accounts() {
  std::unique_lock lock(mutex_);
  reload_changed_file();
  AccountTable table = accounts_->get_table();
  lock.unlock();
  ExchangeResult result = exchange_.exchange_fields(table);
  lock.lock();
  merge_table(table);
  if (!result.is_isolated) {
    contact_time_ = std::chrono::steady_clock::now();
    has_contact_ = true;
  }
  isolation_cause_ = result.isolation_cause;
  const bool lacks_marker =
      accounts_->are_logins_required() && Deployment::is_deployment(directory_) && !has_login_marker();
  const bool must_save = (!is_file_current_ || lacks_marker) && file_error_.empty();
  lock.unlock();
  if (must_save) {
    change_accounts([](Accounts&) {});
  }
  return result;
}

}  // namespace stormmesh
