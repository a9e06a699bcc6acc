#include "core/protocol/downlink_frame.h"

#include <bit>

#include "core/protocol/link_frame.h"

namespace stormmesh {
namespace {

constexpr uint8_t kOrderBit = 0x01;
constexpr uint8_t kTreeOnlyBit = 0x02;
// The order ends with its relay bits. A site of 839d36b or earlier drops it, and takes the city-wide retry.
constexpr uint8_t kRoutedBit = 0x04;

Order read_order(WireReader& reader) {
  const Order order{reader.read<uint32_t>(),
                    reader.read<SiteIndex>(),
                    reader.read<uint8_t>(),
                    reader.read<OrderAction>(),
                    reader.read<float>(),
                    reader.read<uint32_t>(),
                    reader.read<decltype(Order::author)>(),
                    reader.read<uint32_t>(),
                    reader.read<uint32_t>(),
                    reader.read<uint32_t>(),
                    reader.read<int32_t>()};
  if (order.action > OrderAction::kRemove || !(order.setting >= 0 && order.setting <= 1) ||
      order.duration_ms > kMaxOverrideMs) {
    reader.invalidate();
  }
  return order;
}

void write_receipts(WireWriter& writer, const Receipts& receipts) {
  writer.write(receipts.relay_bits);
  for (const Receipt& receipt : receipts.entries) {
    if (receipt.site != kNoSite) {
      writer.write(encode_receipt(receipt));
      writer.write(receipt.tag);
    }
  }
}

Receipts read_receipts(WireReader& reader) {
  Receipts receipts{reader.read<RelayBits>()};
  for (Receipt& receipt : receipts.entries) {
    if (!reader.is_at_end()) {
      receipt = {reader.read<SiteIndex>(), reader.read<uint8_t>() != 0, reader.read<RecordKey>(),
                 reader.read<LogTag>()};
    }
  }
  return receipts;
}

}  // namespace

std::array<uint8_t, 11> encode_receipt(const Receipt& receipt) {
  std::array<uint8_t, 11> bytes{};
  WireWriter writer(bytes);
  writer.write(receipt.site);
  writer.write(receipt.is_resend_request);
  writer.write(receipt.last_key);
  return bytes;
}

void write_order(WireWriter& writer, const Order& order) {
  writer.write(order.id);
  writer.write(order.site);
  writer.write(order.actuator_index);
  writer.write(order.action);
  writer.write(order.setting);
  writer.write(order.duration_ms);
  writer.write(order.author);
  writer.write(order.target_id);
  writer.write(order.base_version);
  writer.write(order.sequence);
  writer.write(order.submitted_s);
}

OrderCopy encode_order_copy(const SignedOrder& order) {
  std::array<uint8_t, sizeof(OrderCopy)> bytes{};
  WireWriter writer(bytes);
  write_order(writer, order.order);
  writer.write(order.tag);
  return std::bit_cast<OrderCopy>(bytes);
}

std::optional<SignedOrder> decode_order_copy(const OrderCopy& copy) {
  const auto bytes = std::bit_cast<std::array<uint8_t, sizeof(OrderCopy)>>(copy);
  WireReader reader(bytes);
  const SignedOrder order{read_order(reader), reader.read<OrderTag>()};
  return reader.is_valid() ? std::optional(order) : std::nullopt;
}

size_t encode_downlink(const Downlink& downlink, std::span<uint8_t> frame) {
  const auto* signed_order = std::get_if<SignedOrder>(&downlink.body);
  const bool is_routed = signed_order != nullptr && downlink.order_relay_bits != kAllRelayBits;
  WireWriter writer(frame);
  writer.write<uint8_t>(kDownlinkFrameTag | (signed_order != nullptr ? kOrderBit : 0) |
                        (downlink.is_tree_only ? kTreeOnlyBit : 0) | (is_routed ? kRoutedBit : 0));
  writer.write(downlink.serial);
  writer.write(downlink.hop_limit);
  if (signed_order != nullptr) {
    write_order(writer, signed_order->order);
    writer.write(signed_order->tag);
    writer.write(downlink.age_ms);
    if (is_routed) {
      writer.write(downlink.order_relay_bits);
    }
  } else {
    write_receipts(writer, *std::get_if<Receipts>(&downlink.body));
  }
  return writer.get_size();
}

std::optional<Downlink> decode_downlink(std::span<const uint8_t> frame) {
  WireReader reader(frame);
  const auto flags = reader.read<uint8_t>();
  Downlink downlink{reader.read<uint32_t>(), reader.read<uint8_t>(), (flags & kTreeOnlyBit) != 0};
  if ((flags & kOrderBit) != 0) {
    downlink.body = SignedOrder{read_order(reader), reader.read<OrderTag>()};
    downlink.age_ms = reader.read<uint32_t>();
    downlink.order_relay_bits = (flags & kRoutedBit) != 0 ? reader.read<RelayBits>() : kAllRelayBits;
  } else {
    downlink.body = read_receipts(reader);
  }
  const bool is_valid =
      (flags & kFrameTagMask) == kDownlinkFrameTag && reader.is_valid() && reader.is_at_end();
  return is_valid ? std::optional(downlink) : std::nullopt;
}

}  // namespace stormmesh
