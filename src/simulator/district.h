// A contiguous range of sites that one thread sweeps.
//
// A window is no longer than the least time that a frame takes to arrive, so nothing sent in a window
// affects any site within it. The sites can therefore run one after another, each through the whole
// window, and districts can run at the same time.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "simulator/backhaul_queue.h"
#include "simulator/simulated_plant.h"
#include "simulator/site_array.h"

namespace stormmesh {

// A container for each kind of evidence row that sites produce.
template <template <typename> class Container>
using SiteEvidence = std::tuple<Container<OfferRow>, Container<HoldingRow>, Container<UnsyncedCommandRow>,
                                Container<DiskDamageRow>>;

template <typename Row>
using RowBuffer = std::vector<Row>;

struct Window {
  int64_t end_ms = 0;
  uint32_t index = 0;          // Counts all windows of the run.
  bool starts_period = false;  // Sites boot and take their sample at its start.
};

class alignas(64) District final : public SiteOutput {
 public:
  // Takes the sites from position `begin` up to `end`, which then refer to this object, so it must not move.
  // The references outlive it. `wake_times_ms` has an entry for each position in the city.
  District(SiteArray& sites, SimulatedPlant& plant, std::span<int64_t> wake_times_ms, uint32_t begin,
           uint32_t end);

  // Delivers the frames that `districts` sent to this one in the previous window, and runs its sites.
  void sweep(const Window& window, std::span<const District> districts);

  const AgeHistogram& get_news_ages() const { return news_ages_; }
  // The outputs since the caller last emptied them.
  BackhaulQueue& get_backhaul() { return backhaul_; }
  SiteEvidence<RowBuffer>& get_evidence() { return evidence_; }

 private:
  struct OutgoingFrame {
    Listener listener;
    Frame frame;
  };

  void send_frame(SiteIndex site, const Frame& frame) override;
  void send_command(SiteIndex site, const Command& command, int64_t now_ms) override {
    plant_.apply_command(site, command, now_ms);
  }
  void send_synced_key(SiteIndex site, RecordKey key) override { plant_.record_synced_key(site, key); }
  void send_backhaul(SiteIndex site, std::span<const uint8_t> message) override {
    backhaul_.push(site, message);
  }
  void record(const OfferRow& row) override { append_row(row); }
  void record(const HoldingRow& row) override { append_row(row); }
  void record(const UnsyncedCommandRow& row) override { append_row(row); }
  void record(const DiskDamageRow& row) override { append_row(row); }

  template <typename Row>
  void append_row(const Row& row) {
    std::get<RowBuffer<Row>>(evidence_).push_back(row);
  }

  bool contains(Listener listener) const { return listener.position - begin_ < end_ - begin_; }
  bool is_woken(uint32_t position, int64_t end_ms) const {
    return position < end_ && wake_times_ms_[position] <= end_ms;
  }
  void deliver(Listener listener, const Frame& frame);
  void sweep_all_sites(int64_t end_ms);
  void sweep_woken_sites(int64_t end_ms);
  void take_sample(uint32_t position, int64_t now_ms);
  void run_site(uint32_t position, int64_t end_ms);

  SiteArray& sites_;
  SimulatedPlant& plant_;
  std::span<int64_t> wake_times_ms_;  // Copied out of the sites, so that a sweep skips idle ones unread.
  uint32_t begin_;
  uint32_t end_;
  uint32_t window_index_ = 0;
  std::vector<uint32_t> woken_positions_;
  FramePool frame_pool_;
  AgeHistogram news_ages_;
  BackhaulQueue backhaul_;
  SiteEvidence<RowBuffer> evidence_;
  // Frames for other districts, by the parity of the window: one is written while the other is read.
  struct alignas(64) Outbox {
    std::vector<OutgoingFrame> frames;
  };
  std::array<Outbox, 2> outboxes_;
};

}  // namespace stormmesh
