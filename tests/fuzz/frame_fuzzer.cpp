// Feeds arbitrary frames to the decoder and to a relay, which has both a holder's and a grantor's state.
// The input is a list of records: a length, a byte that chooses the sender and the wait, and a payload.
#include <cstdlib>
#include <span>

#include "controller/mesh/mesh.h"
#include "mesh/test_tree.h"

namespace stormmesh {
namespace {

void require(bool condition) {
  if (!condition) {
    std::abort();
  }
}

void check_round_trip(std::span<const uint8_t> payload) {
  ControlFrame frame{};
  if (!decode_control_frame(payload, frame)) {
    return;
  }
  std::array<uint8_t, kMaxPayloadSize> encoded;
  const size_t size = encode_control_frame(frame, encoded);
  ControlFrame decoded{};
  require(size == payload.size() && decode_control_frame({encoded.data(), size}, decoded) &&
          decoded == frame);
}

void run_relay(std::span<const uint8_t> input) {
  static const TestTree kTree({{},
                               {.parent = 0, .role = SiteRole::kRelay, .share_mlps = 2000},
                               {.parent = 1, .share_mlps = 1000},
                               {.parent = 1, .share_mlps = 1000}});
  Instant now;
  Mesh relay(kTree.get_config(1), now, 1);
  while (input.size() >= 2) {
    const uint8_t choice = input[1];
    const auto payload = input.subspan(2, std::min<size_t>(input[0], input.size() - 2));
    input = input.subspan(2 + payload.size());
    check_round_trip(payload);
    const Duration waited = std::chrono::seconds(choice / 4);
    now += waited;
    relay.handle_frame(now, choice % 4, payload, waited);
    relay.publish(now, now, {});
    std::array<uint8_t, kMaxPayloadSize> bytes;
    ControlFrame frame;
    const size_t size = relay.build_frame(now, bytes);
    require(size == 0 || decode_control_frame({bytes.data(), size}, frame));
    // P4 rule 4 holds whatever the neighbours say.
    const LeaseSnapshot leases = relay.get_leases();
    require(leases.offer.get_flow_at(now) <= leases.holding.get_flow_at(now));
  }
}

}  // namespace
}  // namespace stormmesh

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  stormmesh::run_relay({data, size});
  return 0;
}
