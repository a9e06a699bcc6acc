// Bounds the age of a request, however long a socket or a proxy has held it. The client reads the clock of
// `watch` as T when its order has the age A, so the order was given at T - A or later. See OrderExchange.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "operations/page/page.h"

namespace stormmesh {

inline constexpr std::string_view kClockPath = "/api/clock";
// For an override or a release by name whose `given` is on the clock of another process. Nothing has been
// sent.
inline constexpr unsigned kMisdirectedStatus = 421;

// The answer at kClockPath: the id of this process's clock, and its time.
PageJson describe_clock();

// For the client: the request's `given`, from an answer that has arrived at the age `age_us`.
PageJson describe_given_time(const PageJson& clock, int64_t age_us);

// An upper bound on the request's age, or nullopt if `clock_id` is that of another process.
std::optional<int64_t> measure_age_us(const std::string& clock_id, int64_t given_us);

}  // namespace stormmesh
