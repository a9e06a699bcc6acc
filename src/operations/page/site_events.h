// What a page shows of the historian's records.
#pragma once

#include <array>
#include <span>

#include "operations/page/page.h"
#include "services/historian/historian_reader.h"

namespace stormmesh {

inline constexpr std::array kSiteEventKinds{
    RecordKind::kBoot,  RecordKind::kCommand, RecordKind::kOutcome,     RecordKind::kMode,
    RecordKind::kAlarm, RecordKind::kOrder,   RecordKind::kShadow,      RecordKind::kLatch,
    RecordKind::kGap,   RecordKind::kPermit,  RecordKind::kOrderOutcome};

// Whether a site's list of events shows `record`: its commands and what explains them.
bool is_site_event(const Record& record);

// `EventColumns` in web/src/data.ts. `events` are in the order of the `records` view.
PageJson describe_site_events(std::span<const StoredRecord> events);

}  // namespace stormmesh
