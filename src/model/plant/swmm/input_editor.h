#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "model/city/inp/row.h"
#include "model/city/model.h"

namespace stormmesh::swmm {

using Fields = std::vector<std::string>;

// Edits a copy of a model's input file. Rows keep their line numbers, and additions follow the last line.
class InputEditor {
 public:
  // `model` must outlive this object.
  explicit InputEditor(const Model& model);

  // Calls `edit` with each original row of the sections whose names start with `section_prefix`. A row whose
  // fields change is rewritten from them, which replaces any earlier edit of it.
  void edit_rows(std::string_view section_prefix, const std::function<void(const inp::Row&, Fields&)>& edit);
  // Moves those rows, as edited, to the end.
  void move_rows_to_end(std::string_view section_prefix);

  void append_row(const Fields& fields);
  template <typename... Arguments>
  void append_line(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    appendix_ += fmt::format(format, std::forward<Arguments>(arguments)...) + '\n';
  }

  // The absolute path of a file that the model names, with either kind of separator.
  std::filesystem::path resolve_path(std::string_view name) const;

  std::string join_lines() const;

 private:
  const Model& model_;
  inp::Sections sections_;
  std::vector<std::string> lines_;
  std::string appendix_;
};

}  // namespace stormmesh::swmm
