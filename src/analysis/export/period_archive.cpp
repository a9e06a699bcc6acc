#include "analysis/export/period_archive.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <fstream>
#include <iterator>

#include "platform/support/file.h"
#include "simulation/harness/run_directory.h"

namespace stormmesh {
namespace {

namespace fs = std::filesystem;

fs::path get_archive_directory(const Deployment& deployment) {
  return deployment.get_directory() / kExportDirectoryName / "periods";
}

std::string format_period_end(const Deployment& deployment, int64_t time_ms, int64_t open_ms) {
  return time_ms == open_ms
             ? "open"
             : fmt::format("{:%Y%m%dT%H%M%SZ}",
                           fmt::gmtime(deployment.get_record().calendar.start_unix_s + time_ms / 1000));
}

// Whether the file at `path` starts with all of the one at `old_path`, or there is none at `old_path`.
bool extends_file(const fs::path& path, const fs::path& old_path) {
  if (!exists(old_path)) {
    return true;
  }
  using Iterator = std::istreambuf_iterator<char>;
  std::ifstream file(path, std::ios::binary);
  std::ifstream old_file(old_path, std::ios::binary);
  return old_file &&
         std::mismatch(Iterator(old_file), Iterator(), Iterator(file), Iterator()).first == Iterator();
}

}  // namespace

void archive_earlier_export(const Deployment& deployment) {
  const fs::path archive_directory = get_archive_directory(deployment);
  if (exists(archive_directory)) {
    return;
  }
  // It gets its name last, so that the next export continues an interrupted move.
  const fs::path partial_directory = archive_directory.string() + ".partial";
  create_directories(partial_directory);
  for (const char* name : {"node_series.csv", "link_series.csv"}) {
    if (const fs::path path = archive_directory.parent_path() / name; exists(path)) {
      create_directory(partial_directory / "earlier");
      rename(path, partial_directory / "earlier" / name);
    }
  }
  rename(partial_directory, archive_directory);
}

std::vector<fs::path> archive_export(const Deployment& deployment, TimeRange period,
                                     std::span<const fs::path> paths) {
  const std::string name =
      fmt::format("{}-{}", format_period_end(deployment, period.from_ms, TimeRange{}.from_ms),
                  format_period_end(deployment, period.to_ms, TimeRange{}.to_ms));
  if (name == "open-open") {
    return {};
  }
  fs::path directory = get_archive_directory(deployment) / name;
  const auto extends_copy = [&](const fs::path& path) {
    return extends_file(path, directory / path.filename());
  };
  for (int number = 2; !std::ranges::all_of(paths, extends_copy); ++number) {
    directory.replace_filename(fmt::format("{}.{}", name, number));
  }
  create_directory(directory);
  std::vector<fs::path> copies;
  for (const fs::path& path : paths) {
    const fs::path partial_path = copies.emplace_back(directory / path.filename()).string() + ".partial";
    copy_file(path, partial_path, fs::copy_options::overwrite_existing);
    sync_directory_tree(directory);
    rename(partial_path, copies.back());
  }
  sync_directory_tree(directory);
  return copies;
}

}  // namespace stormmesh
