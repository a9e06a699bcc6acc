// The views whose SQL both stores accept.
#pragma once

namespace stormmesh {

// P2: only its closing record proves that the historian has the end of an epoch. The argument is a table
// with the columns of `records`, and at least the last row of each epoch.
inline constexpr const char* kEpochEndsQuery = R"sql(
SELECT site, epoch, sequence, time_ms,
       CASE WHEN kind IN ('shutdown', 'final') THEN 'clean'
            WHEN kind = 'gap' AND reason = 'lost' THEN 'lost'
            WHEN next_epoch IS NULL THEN 'open' ELSE 'unverified' END AS state
FROM (SELECT site, epoch, sequence, time_ms, kind, reason,
             lead(epoch) OVER (PARTITION BY site ORDER BY epoch, sequence) AS next_epoch FROM {}) AS ordered
WHERE next_epoch IS NULL OR next_epoch != epoch
)sql";

}  // namespace stormmesh
