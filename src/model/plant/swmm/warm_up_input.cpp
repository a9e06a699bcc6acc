#include "model/plant/swmm/warm_up_input.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/city/input_limits.h"
#include "platform/support/text_file.h"

namespace stormmesh::swmm {
namespace {

void remove_storm(InputEditor& editor) {
  editor.append_line("[OPTIONS]\nIGNORE_RAINFALL YES");
  editor.edit_rows("INFLOW", [](const inp::Row&, Fields& fields) {
    constexpr size_t kSeriesField = 2;
    if (fields.size() > kSeriesField) {
      fields[kSeriesField].clear();
    }
  });
  // SWMM routes no water outside the listed events.
  editor.edit_rows("EVENT", [](const inp::Row&, Fields& fields) { fields.clear(); });
}

// Rewrites each entry that precedes its series' first date with the date of the model's start.
class SeriesDater {
 public:
  SeriesDater(const Model& model, InputEditor& editor)
      : start_unix_s_(model.options.start_unix_s), editor_(editor) {}

  void edit_row(const inp::Row& row, Fields& fields) {
    if (row.has_keyword(1, "FILE")) {
      if (append_undated_file(row.get_text(0, "name"), editor_.resolve_path(fields.at(2)))) {
        fields.clear();
      }
    } else if (!dated_names_.find_index(fields[0])) {
      append_entries(row.get_text(0, "name"), row, 1);
      fields.clear();
    } else {
      // A series must stay in order, and its first row has moved.
      editor_.append_row(fields);
      fields.clear();
    }
  }

 private:
  // Returns false, and appends nothing, if the file is missing or starts with a date.
  bool append_undated_file(std::string_view name, const std::filesystem::path& path) {
    const std::string text = exists(path) ? read_text_file(path, kMaxDataFileBytes) : "";
    inp::Row row(path, "time series entry");
    bool is_undated = false;
    for (const inp::Line& line : inp::split_lines(text, path)) {
      row.split_line(line);
      if (!is_undated && inp::parse_date(row.get_text(0, "date"))) {
        break;
      }
      is_undated = true;
      append_entries(name, row, 0);
    }
    return is_undated;
  }

  void append_entries(std::string_view name, const inp::Row& row, size_t field) {
    for (; field + 1 < row.get_field_count(); field += 2) {
      std::string date;
      if (inp::parse_date(row.get_text(field, "date"))) {
        date = row.get_text(field++, "date");
        dated_names_.insert_name(name, 0);
      }
      std::string time(row.get_text(field, "time"));
      if (!dated_names_.find_index(name)) {
        const std::tm start = fmt::gmtime(start_unix_s_);
        const double time_s = time.find(':') == std::string::npos
                                  ? row.get_number(field, "time") * inp::kSecondsPerHour
                                  : row.get_time_s(field, "time");
        date = fmt::format("{:%m/%d/%Y}", start);
        time = fmt::to_string(start.tm_hour +
                              (60 * start.tm_min + start.tm_sec + time_s) / inp::kSecondsPerHour);
      }
      Fields entry{std::string(name), date, time, std::string(row.get_text(field + 1, "value"))};
      std::erase(entry, "");
      editor_.append_row(entry);
    }
  }

  int64_t start_unix_s_;
  InputEditor& editor_;
  NameIndex dated_names_;
};

// Subtracts `offset` from each of `variables` in one token of an expression.
std::string offset_variables(std::string_view token, const NameIndex& variables, double offset) {
  std::string result;
  while (!token.empty()) {
    const std::string_view word = token.substr(0, std::max<size_t>(token.find_first_of("+-*/^()"), 1));
    result += variables.find_index(word) ? fmt::format("({}-{:.12f})", word, offset) : std::string(word);
    token.remove_prefix(word.size());
  }
  return result;
}

// Makes SIMULATION TIME negative until the model's own start, as it is on the native plant.
void offset_elapsed_time(int64_t warm_up_s, InputEditor& editor) {
  const double offset_days = warm_up_s / kSecondsPerDay;
  const auto is_elapsed_time = [](const inp::Row& row, size_t field) {
    return row.has_keyword(field, "SIMULATION") && row.has_keyword(field + 1, "TIME");
  };
  NameIndex aliases;
  editor.append_line("[CONTROLS]\nVARIABLE stormmesh_days = SIMULATION TIME");
  editor.append_line("EXPRESSION stormmesh_time = stormmesh_days - {:.12f}", offset_days);
  editor.edit_rows("CONTROL", [&](const inp::Row& row, Fields& fields) {
    if (row.has_keyword(0, "VARIABLE") && is_elapsed_time(row, 3)) {
      aliases.insert_name(row.get_text(1, "name"), 0);
    } else if (row.has_keyword(0, "EXPRESSION")) {
      for (size_t field = 3; field < fields.size(); ++field) {
        fields[field] = offset_variables(fields[field], aliases, offset_days);
      }
    } else if (row.find_keyword(0, {"IF", "AND", "OR"}) && fields.size() > 3 &&
               (is_elapsed_time(row, 1) || aliases.find_index(fields[1]))) {
      const size_t relation_field = is_elapsed_time(row, 1) ? 3 : 2;
      if (const std::optional<double> time_s = inp::parse_time(row.get_text(relation_field + 1, "time"))) {
        fields = {fields[0], "stormmesh_time", fields[relation_field],
                  fmt::to_string(*time_s / kSecondsPerDay)};
      }
    }
  });
}

// SWMM takes a tide by the elapsed time, so the warm-up gets a curve that starts `warm_up_s` earlier.
void shift_tides(const Model& model, int64_t warm_up_s, InputEditor& editor) {
  constexpr double kJumpS = 1;  // A curve's x must increase where one day's tide meets the next.
  const double shift_s = std::fmod(warm_up_s, kSecondsPerDay);
  const double unit_m = get_unit_scales(model.options.flow_units).length_m;
  const NameIndex node_names(model.nodes);
  editor.append_line("[CURVES]");
  editor.edit_rows("OUTFALL", [&](const inp::Row& row, Fields& fields) {
    const Outfall& outfall = model.nodes[row.get_reference(0, "outfall", node_names)].outfall;
    if (outfall.kind != OutfallKind::kTidal) {
      return;
    }
    const Curve& tide = model.curves[outfall.stage_table];
    std::set<double> times_s{0, std::max(shift_s - kJumpS, 0.0), shift_s, kSecondsPerDay - kJumpS};
    for (const CurvePoint& point : tide.points) {
      times_s.insert(std::fmod(std::round(point.x - tide.points.front().x) + shift_s, kSecondsPerDay));
    }
    fields.at(3) = fmt::format("stormmesh_tide_{}", row.get_line_number());
    for (const double time_s : times_s) {
      const double phase_s = std::fmod(time_s - shift_s + kSecondsPerDay, kSecondsPerDay);
      editor.append_line("{} {} {} {}", fields[3], time_s == 0 ? "TIDAL" : "", time_s / inp::kSecondsPerHour,
                         tide.interpolate(tide.points.front().x + phase_s) / unit_m);
    }
  });
}

// A climate file need not have the days before the run, so the warm-up reads it from the run's first day.
void pin_climate_file(const Model& model, InputEditor& editor) {
  editor.edit_rows("TEMPERATURE", [&](const inp::Row& row, Fields& fields) {
    if (!row.has_keyword(0, "FILE") || fields.size() < 2) {
      return;
    }
    fields[1] = editor.resolve_path(fields[1]);
    fields.resize(std::max<size_t>(fields.size(), 3), "*");
    if (fields[2].starts_with('*')) {
      fields[2] = fmt::format("{:%m/%d/%Y}", fmt::gmtime(model.options.start_unix_s));
    }
  });
}

void require_dry_lid_units(InputEditor& editor) {
  editor.edit_rows("LID_USAGE", [](const inp::Row& row, Fields&) {
    if (row.get_number(2, "number of units", 0) > 0 && row.get_number(5, "initial saturation", 0) > 0) {
      row.throw_error(
          "EPA SWMM cannot carry the water of a LID unit across a warm-up; set its initial saturation or "
          "warmup_h to 0, or use the native plant");
    }
  });
}

}  // namespace

void edit_after_warm_up(int64_t warm_up_s, InputEditor& editor) {
  editor.edit_rows("HYDROGRAPH", [&](const inp::Row& row, Fields& fields) {
    // A row of the older format has all three responses, and no name for them.
    const size_t field = row.find_keyword(2, {"SHORT", "MEDIUM", "LONG"}) ? 8 : 13;
    if (fields.size() > field) {
      const double recovery = row.get_number(field - 1, "recovery rate", 0) * warm_up_s / kSecondsPerDay;
      fields[field] = fmt::to_string(std::max(row.get_number(field, "initial depth", 0) - recovery, 0.0));
    }
  });
}

void edit_for_warm_up(const Model& model, int64_t warm_up_s, InputEditor& editor) {
  require_dry_lid_units(editor);
  remove_storm(editor);
  shift_tides(model, warm_up_s, editor);
  pin_climate_file(model, editor);
  SeriesDater dater(model, editor);
  editor.append_line("[TIMESERIES]");
  editor.edit_rows("TIMESERIES", [&](const inp::Row& row, Fields& fields) { dater.edit_row(row, fields); });
  offset_elapsed_time(warm_up_s, editor);
}

}  // namespace stormmesh::swmm
