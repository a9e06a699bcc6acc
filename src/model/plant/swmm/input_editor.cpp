#include "model/plant/swmm/input_editor.h"

#include <algorithm>

#include "model/city/named_path.h"

namespace stormmesh::swmm {
namespace {

Fields get_fields(const inp::Row& row) {
  Fields fields;
  for (size_t index = 0; index < row.get_field_count(); ++index) {
    fields.emplace_back(row.get_text(index, "field"));
  }
  return fields;
}

std::string join_fields(const Fields& fields) {
  std::string line;
  for (const std::string& field : fields) {
    const bool needs_quotes = field.empty() || field.find_first_of(" \t") != std::string::npos;
    line += fmt::format("{0}{1}{2}{1}", line.empty() ? "" : " ", needs_quotes ? "\"" : "", field);
  }
  return line;
}

}  // namespace

// Also drops comments and a byte-order mark, since SWMM misreads the mark and any line over 1,024 bytes.
InputEditor::InputEditor(const Model& model) : model_(model), sections_(model.source_text, model.path) {
  for (const inp::Line& line : inp::split_lines(model_.source_text, model_.path)) {
    lines_.resize(line.number);
    lines_.back() = line.text;
  }
  for (const uint32_t line_number : model.ignored_line_numbers) {
    lines_.at(line_number - 1).clear();
  }
}

void InputEditor::edit_rows(std::string_view section_prefix,
                            const std::function<void(const inp::Row&, Fields&)>& edit) {
  sections_.visit_rows(section_prefix, "row", [&](const inp::Row& row) {
    const Fields original = get_fields(row);
    Fields fields = original;
    edit(row, fields);
    if (fields != original) {
      lines_[row.get_line_number() - 1] = join_fields(fields);
    }
  });
}

void InputEditor::move_rows_to_end(std::string_view section_prefix) {
  sections_.visit_lines(section_prefix, [&](const inp::Line& line) {
    append_line("{}", std::exchange(lines_[line.number - 1], {}));
  });
}

void InputEditor::append_row(const Fields& fields) { append_line("{}", join_fields(fields)); }

std::filesystem::path InputEditor::resolve_path(std::string_view name) const {
  return std::filesystem::absolute(resolve_named_path(model_, name));
}

std::string InputEditor::join_lines() const {
  return fmt::format("{}\n{}", fmt::join(lines_, "\n"), appendix_);
}

}  // namespace stormmesh::swmm
