// What a dashboard watches. It has access to the historian and a clock, and never to the plant's files.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "operations/dashboard/live_state.h"
#include "operations/order_client/order_client.h"
#include "operations/page/page.h"

namespace stormmesh {

// Every method is thread-safe.
class WatchSource {
 public:
  virtual ~WatchSource() = default;

  virtual const City& get_city() const = 0;
  // That of the run or the deployment.
  virtual std::filesystem::path get_directory() const = 0;
  // `RunHeading` or `DeploymentHeading` in web/src/data.ts.
  virtual PageJson describe_heading() const = 0;
  // nullopt for a run.
  virtual std::optional<uint64_t> find_deployment_id() const { return std::nullopt; }
  // It changes when `apply` moves the store.
  virtual StoreLocation get_store_location() const = 0;
  // nullopt once the run has ended.
  virtual std::optional<LiveClock> read_clock() const = 0;
  // Throws InputError if orders cannot be sent from here.
  virtual std::unique_ptr<OrderLink> open_order_link() const = 0;
};

// Throws InputError unless `directory` holds a deployment.
std::unique_ptr<WatchSource> open_deployment_source(const std::filesystem::path& directory);

}  // namespace stormmesh
