#pragma once

#include <cstdint>
#include <filesystem>
#include <initializer_list>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "model/city/expression.h"
#include "model/city/text.h"
#include "model/city/unit_conversions.h"

// The syntax of SWMM's input files: sections, rows and fields.
namespace stormmesh::inp {

inline constexpr double kSecondsPerHour = 3600;
inline constexpr double kUnixEpochDay = 25'569;  // SWMM's binary files count days from 1899-12-30.

// A line without its comment and surrounding whitespace; never empty.
struct Line {
  std::string_view text;
  uint32_t number = 0;
};

std::vector<Line> split_lines(std::string_view text, const std::filesystem::path& path);

// Days since 1970-01-01, or nothing for a date that does not exist.
std::optional<int64_t> get_day_number(double year, double month, double day);
// From M/D/YYYY or M-D-YYYY, with the month as a number or as three letters.
std::optional<int64_t> parse_date(std::string_view text);
// Seconds from H:MM, H:MM:SS or decimal hours, which may be negative.
std::optional<double> parse_time(std::string_view text);

// The fields of one line. Each getter throws InputError with the file, line, asset and `label` if its
// field is missing or invalid; one with a `fallback` returns that for a missing field.
class Row {
 public:
  Row(const std::filesystem::path& path, std::string_view asset_kind)
      : path_(path), asset_kind_(asset_kind) {}

  void split_line(const Line& line);

  uint32_t get_line_number() const { return line_number_; }
  size_t get_field_count() const { return fields_.size(); }
  bool has_value(size_t index) const;
  // Keywords match as in SWMM: in any letter case, and with any suffix.
  bool has_keyword(size_t index, std::string_view keyword) const;
  std::optional<size_t> find_keyword(size_t index, std::initializer_list<std::string_view> keywords) const;

  std::string_view get_text(size_t index, std::string_view label) const;
  // The rest of the row, from `index` on.
  Expression get_expression(size_t index, const Expression::VariableFinder& find_variable) const;
  double get_number(size_t index, std::string_view label, std::optional<double> fallback = {}) const;
  double get_non_negative(size_t index, std::string_view label, std::optional<double> fallback = {}) const;
  double get_positive(size_t index, std::string_view label, std::optional<double> fallback = {}) const;
  double get_fraction(size_t index, std::string_view label, std::optional<double> fallback = {}) const;
  // Unless `is_used`, a value that is not finite, such as nan, counts as 0.
  double get_non_negative_if_used(size_t index, std::string_view label, bool is_used,
                                  std::optional<double> fallback = {}) const;
  // For fields that have no effect: those of the `count` from `first` that are present must be numbers,
  // finite or not.
  void require_numbers(size_t first, size_t count, std::string_view label) const;
  void require_field_count(size_t count) const;
  // Whether the field is nan, infinite or of a magnitude beyond kMaxNumberMagnitude.
  bool is_non_finite(size_t index) const;
  // Drops any fraction, as SWMM does.
  uint32_t get_integer(size_t index, std::string_view label, uint32_t min, uint32_t max,
                       std::optional<double> fallback = {}) const;
  bool get_flag(size_t index, std::string_view label, bool fallback = false) const;
  double get_time_s(size_t index, std::string_view label) const;
  int64_t get_day(size_t index, std::string_view label) const;
  // From five fields: year, month, day, hour and minute.
  double get_unix_time_s(size_t index) const;
  // The index of the asset that the field names.
  uint32_t get_reference(size_t index, std::string_view label, const NameIndex& names) const;

  // `keywords` are in the order of the enumerators of `Choice`.
  template <typename Choice = size_t>
  Choice get_choice(size_t index, std::string_view label,
                    std::initializer_list<std::string_view> keywords) const {
    return static_cast<Choice>(get_keyword_index(index, label, keywords));
  }

  [[noreturn]] void throw_error(std::string_view message) const;
  [[noreturn]] void throw_unexpected(size_t index, std::string_view label, std::string_view expected) const;

 private:
  size_t get_keyword_index(size_t index, std::string_view label,
                           std::initializer_list<std::string_view> keywords) const;

  const std::filesystem::path& path_;
  std::string_view asset_kind_;
  uint32_t line_number_ = 0;
  std::vector<std::string_view> fields_;
};

// An input file's lines, grouped by section.
class Sections {
 public:
  struct Section {
    std::string_view name;  // All that follows the opening bracket.
    size_t begin;           // Indices in lines_.
    size_t end;
  };

  Sections(std::string_view text, const std::filesystem::path& path);

  // Calls visit(name, header, lines) for each section.
  template <typename Visitor>
  void visit_sections(Visitor visit) const {
    for (const Section& section : sections_) {
      visit(section.name, lines_[section.begin - 1],
            std::span(lines_).subspan(section.begin, section.end - section.begin));
    }
  }

  // `prefix` is the start of the section's name, such as "JUNC", which is all that SWMM compares.
  size_t count_rows(std::string_view prefix) const;

  template <typename Visitor>
  void visit_lines(std::string_view prefix, Visitor visit) const {
    for (const Section& section : sections_) {
      if (starts_with_ignoring_case(section.name, prefix)) {
        for (size_t index = section.begin; index < section.end; ++index) {
          visit(lines_[index]);
        }
      }
    }
  }

  // `asset_kind` says in messages what the first field names.
  template <typename Visitor>
  void visit_rows(std::string_view prefix, std::string_view asset_kind, Visitor visit) const {
    Row row(path_, asset_kind);
    visit_lines(prefix, [&](const Line& line) {
      row.split_line(line);
      visit(row);
    });
  }

 private:
  const std::filesystem::path& path_;
  std::vector<Line> lines_;
  std::vector<Section> sections_;
};

}  // namespace stormmesh::inp
