#include "historian/order_signature.h"

// mbedTLS 2.28 omits C linkage from this one header.
extern "C" {
#include <mbedtls/constant_time.h>
}
#include <mbedtls/md.h>

#include <algorithm>
#include <stdexcept>

#include "protocol/downlink_frame.h"

namespace stormmesh {

OrderTag sign_order(const OrderKey& key, const Order& order) {
  std::array<uint8_t, kMaxDownlinkSize> message{};
  WireWriter writer(message);
  write_order(writer, order);
  std::array<uint8_t, 32> digest{};
  if (mbedtls_md_hmac(mbedtls_md_info_from_type(MBEDTLS_MD_SHA256), key.data(), key.size(), message.data(),
                      writer.get_size(), digest.data()) != 0) {
    throw std::runtime_error("HMAC-SHA256 of an order failed");
  }
  OrderTag tag;
  std::copy_n(digest.begin(), tag.size(), tag.begin());
  return tag;
}

bool is_order_authentic(const OrderKey& key, const Order& order, const OrderTag& tag) {
  return mbedtls_ct_memcmp(sign_order(key, order).data(), tag.data(), tag.size()) == 0;
}

}  // namespace stormmesh
