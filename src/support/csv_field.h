#pragma once

#include <string>
#include <string_view>

namespace stormmesh {

// Quotes `text` as RFC 4180 requires. Text that a spreadsheet would evaluate gets a leading apostrophe.
inline std::string escape_csv_field(std::string_view text) {
  const bool is_formula = text.find_first_of("=+-@\t\r") == 0;
  if (!is_formula && text.find_first_of(",\"\r\n") == std::string_view::npos) {
    return std::string(text);
  }
  std::string field = is_formula ? "\"'" : "\"";
  for (const char character : text) {
    field.append(character == '"' ? 2 : 1, character);
  }
  return field + '"';
}

}  // namespace stormmesh
