// What a study answers, from the totals of its two policies. docs/study.md defines each figure.
#pragma once

#include <string>

#include "analysis/study/record_totals.h"
#include "operations/page/page.h"

namespace stormmesh {

// The keys `policies`, `storms`, `flooded_nodes`, `actuators` and `equivalent_tanks` of study.json.
PageJson describe_study_answers(const City& city, const RecordTotals& passive, const RecordTotals& mesh);

// The closing summary, from the content of study.json.
std::string format_study_text(const PageJson& study);

}  // namespace stormmesh
