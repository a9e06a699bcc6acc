#include "operations/deployment/backup_client.h"

#include "operations/deployment/management_client.h"
#include "operations/deployment/operator_links.h"
#include "platform/drivers/entropy.h"
#include "platform/drivers/monotonic_time.h"
#include "platform/drivers/udp_socket.h"

namespace stormmesh {
namespace {

constexpr int64_t kRetryPeriodUs = 200'000;
// Without progress. A stopped historian costs a backup this long.
constexpr int64_t kAnswerTimeoutUs = 10'000'000;

bool is_local_address(SocketAddress address) {
  try {
    address.port = 0;
    const UdpSocket socket(address);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

// Several machines may have a store at one path. The one that was read is then this machine's.
LinkPeer find_historian_link(const Deployment& deployment, const StoreLocation& store) {
  std::optional<LinkPeer> link;
  for (const size_t index : deployment.list_historian_indices()) {
    const HistorianConfig config = deployment.load_historian(index);
    if (parse_store_location(config.store, deployment.get_directory()) == store &&
        !(link && is_local_address(link->address.value()))) {
      const std::optional<HistorianConfig> rotated = find_rotated_config(deployment.get_directory(), config);
      link = make_client_link(
          kCommissionerId, config.program,
          rotated && rotated->program.id == config.program.id ? rotated->links : config.links);
    }
  }
  if (!link) {
    throw std::runtime_error("no historian has that `store` any more");
  }
  return *link;
}

}  // namespace

void send_backup_report(const Deployment& deployment, const StoreLocation& store,
                        const BackupReport& report) {
  const LinkPeer historian = find_historian_link(deployment, store);
  LinkPort port = open_client_port(kCommissionerId, std::array{historian}, deployment.get_record().calendar);
  const std::vector<uint8_t> bytes = encode_message(report);
  BackupReportChunk chunk{draw_nonce(), bytes.size()};
  uint64_t max_offset = 0;
  int64_t deadline_us = read_monotonic_us() + kAnswerTimeoutUs;
  for (int64_t retry_us = 0; chunk.offset < bytes.size();) {
    const int64_t now_us = read_monotonic_us();
    if (now_us >= deadline_us) {
      throw std::runtime_error(fmt::format("the historian at {} has not answered for {} s",
                                           format_address(historian.address.value()),
                                           kAnswerTimeoutUs / 1'000'000));
    }
    if (now_us >= retry_us) {
      retry_us = now_us + kRetryPeriodUs;
      const std::span rest = std::span(bytes).subspan(chunk.offset);
      const std::span part = rest.first(std::min(rest.size(), BackupReportChunk::kMaxByteCount));
      chunk.bytes.assign(part.begin(), part.end());
      port.send(historian.id, Channel::kBackupReport, encode_message(chunk));
    }
    port.exchange_datagrams(retry_us - now_us, [&](const LinkMessage& message) {
      const std::optional answer = decode_message<BackupReportAnswer>(message.payload);
      if (message.channel == Channel::kBackupReport && answer && answer->nonce == chunk.nonce &&
          answer->next_offset != chunk.offset) {
        retry_us = answer->next_offset > chunk.offset ? 0 : retry_us;
        chunk.offset = answer->next_offset;
      }
    });
    if (chunk.offset > max_offset) {
      max_offset = chunk.offset;
      deadline_us = read_monotonic_us() + kAnswerTimeoutUs;
    }
  }
}

}  // namespace stormmesh
