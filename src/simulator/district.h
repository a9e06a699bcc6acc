// A contiguous range of sites that one thread sweeps.
//
// A window is no longer than the least time that a frame takes to arrive, so nothing sent in a window
// affects any site within it. The sites can therefore run one after another, each through the whole
// window, and districts can run at the same time.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <span>
#include <tuple>
#include <utility>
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
  // The references outlive this object. `wake_times_ms` has an entry for each position in the city.
  District(SiteArray& sites, SimulatedPlant& plant, std::span<int64_t> wake_times_ms)
      : sites_(sites), plant_(plant), wake_times_ms_(wake_times_ms) {}

  // Takes over the sites from `begin` up to `end`, between windows.
  void assign_range(uint32_t begin, uint32_t end);
  uint32_t get_begin() const { return begin_; }
  uint32_t get_end() const { return end_; }

  // Delivers the frames that `districts` sent to this one in the previous window, and runs its sites.
  void sweep(const Window& window, std::span<const District> districts);

  // The plant may be moving during any window but a period's first, so the commands that leave in those,
  // at the end of a pause, arrive with this call at the start of the next period.
  void deliver_late_commands();

  void add_busy_time(std::chrono::duration<double> time) { busy_time_s_ += time.count(); }
  double take_busy_time_s() { return std::exchange(busy_time_s_, 0); }
  const AgeHistogram& get_news_ages() const { return news_ages_; }
  // The outputs since the caller last emptied them.
  BackhaulQueue& get_backhaul() { return backhaul_; }
  SiteEvidence<RowBuffer>& get_evidence() { return evidence_; }

 private:
  struct OutgoingFrame {
    Listener listener;
    Frame frame;
  };

  struct LateCommand {
    SiteIndex site;
    Command command;
  };

  void send_frame(SiteIndex site, const Frame& frame) override;
  void send_command(SiteIndex site, const Command& command, int64_t now_ms) override;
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
  uint32_t begin_ = 0;
  uint32_t end_ = 0;
  uint32_t window_index_ = 0;
  bool is_plant_accessible_ = true;
  std::vector<uint32_t> woken_positions_;
  FramePool frame_pool_;
  AgeHistogram news_ages_;
  double busy_time_s_ = 0;
  BackhaulQueue backhaul_;
  SiteEvidence<RowBuffer> evidence_;
  std::vector<LateCommand> late_commands_;
  // Frames for other districts, by the parity of the window: one is written while the other is read.
  struct alignas(64) Outbox {
    std::vector<OutgoingFrame> frames;
  };
  std::array<Outbox, 2> outboxes_;
};

}  // namespace stormmesh
