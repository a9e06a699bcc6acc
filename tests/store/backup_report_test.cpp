// The report of a backup reaches the historian once, whatever is lost, repeated or interleaved.
#include "services/historian/backup/backup_report.h"

#include <gmock/gmock.h>

namespace stormmesh::test {
namespace {

class BackupReportTest : public testing::Test {
 protected:
  // Returns the offset that the historian asks for next.
  uint64_t send_chunk(uint64_t nonce, uint64_t offset) {
    const std::span rest = std::span(bytes).subspan(offset);
    const std::span part = rest.first(std::min(rest.size(), BackupReportChunk::kMaxByteCount));
    return assembler
        .add_chunk({nonce, bytes.size(), offset, {part.begin(), part.end()}},
                   [&](const BackupReport& stored) {
                     EXPECT_EQ(encode_message(stored), bytes);
                     ++stored_count;
                     if (std::exchange(fails_once, false)) {
                       throw std::runtime_error("the disk is full");
                     }
                   })
        .next_offset;
  }

  // Three chunks.
  std::vector<uint8_t> bytes =
      encode_message(BackupReport{"/backup", std::vector(100, std::vector{KeyRange{{1, 1}, {1, 9}}})});
  BackupReportAssembler assembler;
  int stored_count = 0;
  bool fails_once = false;
};

TEST_F(BackupReportTest, RepeatedChunksStoreItOnce) {
  for (const uint64_t offset : {0, 0, 1024, 0, 2048, 2048, 1024}) {
    send_chunk(1, offset);
  }
  EXPECT_EQ(stored_count, 1);
  EXPECT_EQ(send_chunk(1, 2048), bytes.size());
}

TEST_F(BackupReportTest, ItsSenderStartsAgainAfterAnotherReportOrAFailedCommit) {
  EXPECT_EQ(send_chunk(1, 0), 1024);
  EXPECT_EQ(send_chunk(3, 0), 1024);
  EXPECT_EQ(send_chunk(1, 1024), 0);
  EXPECT_EQ(send_chunk(3, 1024), 2048);
  fails_once = true;
  EXPECT_THROW(send_chunk(3, 2048), std::runtime_error);
  EXPECT_EQ(send_chunk(3, 2048), 0);
}

}  // namespace
}  // namespace stormmesh::test
