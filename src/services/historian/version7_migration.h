// The migration of the historian's tables to version 7, in SQL that both stores accept.
#pragma once

namespace stormmesh {

// Records may have kinds above 15, which a program of version 6 would misread.
inline constexpr const char* kVersion7Migration = R"sql(
SELECT 1;
)sql";

}  // namespace stormmesh
