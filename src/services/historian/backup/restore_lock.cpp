#include "services/historian/backup/restore_lock.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "platform/support/input_error.h"

namespace stormmesh {
namespace {

constexpr const char* kLockSuffix = ".restoring";
constexpr const char* kAdvisoryKey = "1398033736, 3";  // PostgresConnection uses 1 and 2.

bool is_being_restored(Database& database) {
  const StoreLocation& location = database.get_location();
  if (const auto* path = std::get_if<std::filesystem::path>(&location)) {
    const FileDescriptor file(
        open((follow_links(*path).string() + kLockSuffix).c_str(), O_RDONLY | O_CLOEXEC));
    return file.get() >= 0 && flock(file.get(), LOCK_SH | LOCK_NB) < 0;
  }
  return query_integer(database, fmt::format("SELECT pg_try_advisory_xact_lock_shared({})", kAdvisoryKey)) ==
         0;
}

}  // namespace

RestoreLock::RestoreLock(const std::filesystem::path& store_path)
    : path_(follow_links(store_path).string() + kLockSuffix), file_(open_file(path_, O_RDONLY | O_CREAT)) {
  fchmod(file_.get(), 0644);  // `watch` may run as another user.
  check_system_call(flock(file_.get(), LOCK_EX), path_.string());
}

RestoreLock::~RestoreLock() { unlink(path_.c_str()); }

void take_restore_lock(Database& database) {
  database.execute(fmt::format("SELECT pg_advisory_lock({})", kAdvisoryKey));
}

void refuse_write_during_restore(Database& database) {
  if (is_being_restored(database)) {
    throw InputError("`stormmesh restore` is replacing the store; try again once the historian runs");
  }
}

}  // namespace stormmesh
