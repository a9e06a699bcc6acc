#include "protocol/downlink_frame.h"

#include <bit>

#include "protocol/link_frame.h"

namespace stormmesh {
namespace {

constexpr uint8_t kOrderBit = 0x01;
constexpr uint8_t kTreeOnlyBit = 0x02;

Order read_order(WireReader& reader) {
  const Order order{reader.read<uint32_t>(),
                    reader.read<SiteIndex>(),
                    reader.read<uint8_t>(),
                    reader.read<OrderAction>(),
                    reader.read<float>(),
                    reader.read<int64_t>(),
                    reader.read<decltype(Order::author)>()};
  if (order.action > OrderAction::kRelease || !(order.setting >= 0 && order.setting <= 1) ||
      order.expires_at_ms < 0 || order.expires_at_ms > kMaxRecordTimeMs) {
    reader.invalidate();
  }
  return order;
}

}  // namespace

void write_order(WireWriter& writer, const Order& order) {
  writer.write(order.id);
  writer.write(order.site);
  writer.write(order.actuator_index);
  writer.write(order.action);
  writer.write(order.setting);
  writer.write(order.expires_at_ms);
  writer.write(order.author);
}

OrderCopy encode_order_copy(const Order& order) {
  std::array<uint8_t, sizeof(OrderCopy)> bytes{};
  WireWriter writer(bytes);
  write_order(writer, order);
  return std::bit_cast<OrderCopy>(bytes);
}

std::optional<Order> decode_order_copy(const OrderCopy& copy) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(OrderCopy)>>(copy);
  WireReader reader(bytes);
  const Order order = read_order(reader);
  return reader.is_valid() ? std::optional(order) : std::nullopt;
}

size_t encode_downlink(const Downlink& downlink, std::span<uint8_t> frame) {
  const auto* signed_order = std::get_if<SignedOrder>(&downlink.body);
  WireWriter writer(frame);
  writer.write<uint8_t>(kDownlinkFrameTag | (signed_order != nullptr ? kOrderBit : 0) |
                        (downlink.is_tree_only ? kTreeOnlyBit : 0));
  writer.write(downlink.serial);
  writer.write(downlink.hop_limit);
  if (signed_order != nullptr) {
    write_order(writer, signed_order->order);
    writer.write(signed_order->tag);
  } else {
    for (const ResendRequest& request : *std::get_if<ResendRequests>(&downlink.body)) {
      if (request.site != kNoSite) {
        writer.write(request.site);
        write_key(writer, request.after);
      }
    }
  }
  return writer.get_size();
}

std::optional<Downlink> decode_downlink(std::span<const uint8_t> frame) {
  WireReader reader(frame);
  const auto flags = reader.read<uint8_t>();
  Downlink downlink{reader.read<uint32_t>(), reader.read<uint8_t>(), (flags & kTreeOnlyBit) != 0};
  if ((flags & kOrderBit) != 0) {
    downlink.body = SignedOrder{read_order(reader), reader.read<OrderTag>()};
  } else {
    for (ResendRequest& request : downlink.body.emplace<ResendRequests>()) {
      if (!reader.is_at_end()) {
        request = {reader.read<SiteIndex>(), read_key(reader)};
      }
    }
  }
  const bool is_valid =
      (flags & kFrameTagMask) == kDownlinkFrameTag && reader.is_valid() && reader.is_at_end();
  return is_valid ? std::optional(downlink) : std::nullopt;
}

}  // namespace stormmesh
