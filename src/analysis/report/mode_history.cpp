#include "analysis/report/mode_history.h"

namespace stormmesh {

ModeHistory::ModeHistory(std::span<const TimeSeriesFrame> frames, size_t site_count)
    : frames_(frames), cursors_(site_count), codes_(site_count * frames.size(), kUnknown) {
  for (size_t frame = 0; frame < frames.size(); ++frame) {
    const std::vector<SiteActivity>& activities = frames[frame].mesh.site_activities;
    for (size_t site = 0; site < std::min(site_count, activities.size()); ++site) {
      if (activities[site] == SiteActivity::kDown) {
        codes_[site * frames.size() + frame] = kDown;
      }
    }
  }
}

void ModeHistory::add_record(const StoredRecord& stored) {
  const Record& record = stored.record;
  int32_t& code = cursors_.at(stored.site).code;
  if (record.kind == RecordKind::kGap) {
    code = kUnknown;
    return;
  }
  fill_frames(stored.site, record.time_ms);
  if (record.kind == RecordKind::kBoot) {
    code = kStarting;
  } else if (record.kind == RecordKind::kMode) {
    code = kFirstOperatingMode + record.detail;
  }
}

void ModeHistory::fill_frames(SiteIndex site, int64_t end_ms) {
  auto& [frame, code] = cursors_.at(site);
  for (; frame < frames_.size() && frames_[frame].time_ms < end_ms; ++frame) {
    if (int32_t& cell = codes_[site * frames_.size() + frame]; cell != kDown) {
      cell = code;
    }
  }
}

PageJson ModeHistory::describe_columns() const {
  PageJson names{"unknown", "starting", "down"};
  for (uint8_t mode = 0; get_detail_name(RecordKind::kMode, mode) != nullptr; ++mode) {
    names.push_back(get_detail_name(RecordKind::kMode, mode));
  }
  return {{"modes", encode_column(codes_)}, {"mode_names", names}};
}

}  // namespace stormmesh
