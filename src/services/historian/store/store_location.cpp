#include "services/historian/store/store_location.h"

#include "platform/support/file.h"

namespace stormmesh {

bool is_same_store(const StoreLocation& first, const StoreLocation& second) {
  const auto* first_path = std::get_if<std::filesystem::path>(&first);
  const auto* second_path = std::get_if<std::filesystem::path>(&second);
  if (first == second || first_path == nullptr || second_path == nullptr) {
    return first == second;
  }
  std::error_code error;
  const auto resolve_path = [&](const std::filesystem::path& path) {
    return weakly_canonical(absolute(follow_links(path)), error);
  };
  return equivalent(*first_path, *second_path, error) ||
         (resolve_path(*first_path) == resolve_path(*second_path) && !error);
}

}  // namespace stormmesh
