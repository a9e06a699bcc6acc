#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace stormmesh {

// Reads a table as spreadsheets save it: separated by commas, semicolons or tabs, with quoted cells, empty
// rows, and any rows above the header. Cells are trimmed. Errors are InputError with the line.
class CsvReader {
 public:
  // The header is the first row with a cell equal to `key_column`, in any letter case.
  CsvReader(std::string_view text, const std::filesystem::path& path, std::string_view key_column)
      : CsvReader(text, path, std::span(&key_column, 1)) {}
  // The key is the first of `key_columns` that the header has.
  CsvReader(std::string_view text, const std::filesystem::path& path,
            std::span<const std::string_view> key_columns);
  CsvReader(const CsvReader&) = delete;
  CsvReader& operator=(const CsvReader&) = delete;

  // A column with an empty name holds only empty cells.
  const std::vector<std::string>& get_column_names() const { return column_names_; }
  size_t get_key_column() const { return key_column_; }
  char get_separator() const { return separator_; }

  // Moves to the next row that has a value. Returns false at the end.
  bool read_row();
  uint32_t get_line_number() const { return line_number_; }
  // Empty where the row ends before `column`.
  std::string_view get_cell(size_t column) const;
  // Accepts a decimal comma unless commas separate the cells.
  std::optional<double> find_number(size_t column) const;
  double get_number(size_t column, double min, double max) const;

  [[noreturn]] void throw_error(std::string_view message) const;
  [[noreturn]] void throw_unexpected(size_t column, std::string_view expected) const;

 private:
  bool match_header(std::span<const std::string_view> key_columns);
  void split_row();
  void read_quoted_cell(std::string& cell);

  const std::filesystem::path& path_;
  std::string text_;  // In UTF-8.
  std::string_view remaining_text_;
  char separator_ = ',';
  uint32_t line_number_ = 0;
  uint32_t next_line_number_ = 1;
  std::vector<std::string> column_names_;
  size_t key_column_ = 0;
  std::vector<std::string> cells_;
};

}  // namespace stormmesh
