#pragma once

#include <string>

namespace stormmesh::scada {

struct MqttMessage {
  std::string topic;
  std::string payload;
  int qos = 0;
};

}  // namespace stormmesh::scada
