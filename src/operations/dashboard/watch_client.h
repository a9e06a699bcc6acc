// What the command line asks of a running `watch`. It needs a login, and no file of the deployment.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "operations/dashboard/http_client.h"
#include "operations/order_client/order_client.h"

namespace stormmesh {

// A refusal throws InputError. Any other failure throws std::runtime_error.
class WatchClient {
 public:
  // `urls` are separated by commas. A request goes to the first that answers, and an order that fails
  // there to the next. A single URL stands for each server that has its name.
  WatchClient(const std::string& urls, const std::filesystem::path& authority_path);

  // As send_order. `authorization` is the header's value. Sets the author of `order` from the answer.
  OrderReceipt send_order(const std::string& authorization, OperatorOrder& order,
                          std::chrono::milliseconds acknowledgement_timeout) const;
  void change_password(const std::string& name, const std::string& password,
                       const std::string& new_password) const;

 private:
  std::vector<HttpClient> servers_;
};

}  // namespace stormmesh
