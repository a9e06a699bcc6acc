#include <algorithm>
#include <cmath>

#include "city/inp/reader.h"
#include "support/input_error.h"

namespace stormmesh::inp {
namespace {

enum class RuleObject : uint8_t { kNode, kLink, kGauge, kSimulation };

struct AttributeName {
  RuleObject object;
  std::string_view name;
  RuleAttribute attribute;
};

constexpr auto kAttributeNames = std::to_array<AttributeName>({
    {RuleObject::kNode, "DEPTH", RuleAttribute::kNodeDepth},
    {RuleObject::kNode, "MAXDEPTH", RuleAttribute::kNodeMaxDepth},
    {RuleObject::kNode, "HEAD", RuleAttribute::kNodeHead},
    {RuleObject::kNode, "VOLUME", RuleAttribute::kNodeVolume},
    {RuleObject::kNode, "INFLOW", RuleAttribute::kNodeInflow},
    {RuleObject::kLink, "FLOW", RuleAttribute::kLinkFlow},
    {RuleObject::kLink, "FULLFLOW", RuleAttribute::kLinkFullFlow},
    {RuleObject::kLink, "DEPTH", RuleAttribute::kLinkDepth},
    {RuleObject::kLink, "FULLDEPTH", RuleAttribute::kLinkFullDepth},
    {RuleObject::kLink, "VELOCITY", RuleAttribute::kLinkVelocity},
    {RuleObject::kLink, "LENGTH", RuleAttribute::kLinkLength},
    {RuleObject::kLink, "SLOPE", RuleAttribute::kLinkSlope},
    {RuleObject::kLink, "STATUS", RuleAttribute::kLinkStatus},
    {RuleObject::kLink, "SETTING", RuleAttribute::kLinkSetting},
    {RuleObject::kLink, "TIMEOPEN", RuleAttribute::kLinkTimeOpen},
    {RuleObject::kLink, "TIMECLOSED", RuleAttribute::kLinkTimeClosed},
    {RuleObject::kGauge, "INTENSITY", RuleAttribute::kGaugeIntensity},
    {RuleObject::kSimulation, "TIME", RuleAttribute::kElapsedTime},
    {RuleObject::kSimulation, "DATE", RuleAttribute::kDate},
    {RuleObject::kSimulation, "CLOCKTIME", RuleAttribute::kClockTime},
    {RuleObject::kSimulation, "DAY", RuleAttribute::kDayOfWeek},
    {RuleObject::kSimulation, "MONTH", RuleAttribute::kMonth},
    {RuleObject::kSimulation, "DAYOFYEAR", RuleAttribute::kDayOfYear},
});

std::optional<RuleObject> find_object(const Row& row, size_t field) {
  if (row.find_keyword(field, {"LINK", "CONDUIT", "PUMP", "ORIFICE", "WEIR", "OUTLET"})) {
    return RuleObject::kLink;
  }
  const std::optional<size_t> choice = row.find_keyword(field, {"NODE", "LINK", "GAGE", "SIMULATION"});
  return choice ? std::optional(static_cast<RuleObject>(*choice)) : std::nullopt;
}

double read_status(const Row& row, size_t field) {
  return row.get_choice(field, "status", {"OFF", "ON", "CLOSED", "OPEN"}) % 2;
}

// Reads [CONTROLS] one clause at a time.
class RuleReader {
 public:
  explicit RuleReader(Reader& reader) : reader_(reader) {}

  void read_clause(const Row& row) {
    switch (row.get_choice<Keyword>(
        0, "keyword", {"VARIABLE", "EXPRESSION", "RULE", "IF", "OR", "AND", "THEN", "ELSE", "PRIORITY"})) {
      case Keyword::kVariable:
        return read_named_variable(row);
      case Keyword::kExpression:
        reader_.add_unsupported_feature(row, "expressions in control rules");
        return declare_variable(row, {});
      case Keyword::kRule:
        check_rule_is_complete();
        part_ = Part::kName;
        reader_.model.rules.push_back({std::string(row.get_text(1, "name")), row.get_line_number()});
        return;
      case Keyword::kIf:
        advance_part(row, Part::kName, Part::kConditions);
        return read_condition(row);
      case Keyword::kOr:
        advance_part(row, Part::kConditions, Part::kConditions);
        return read_condition(row);
      case Keyword::kAnd:
        return part_ == Part::kConditions ? read_condition(row) : read_action(row);
      case Keyword::kThen:
        advance_part(row, Part::kConditions, Part::kThen);
        return read_action(row);
      case Keyword::kElse:
        advance_part(row, Part::kThen, Part::kElse);
        return read_action(row);
      case Keyword::kPriority:
        advance_part(row, part_ == Part::kElse ? Part::kElse : Part::kThen, Part::kNone);
        reader_.model.rules.back().priority = row.get_number(1, "priority");
    }
  }

  void check_rule_is_complete() const {
    if (part_ == Part::kName || part_ == Part::kConditions) {
      const ControlRule& rule = reader_.model.rules.back();
      throw InputError(reader_.model.path, rule.line_number, fmt::format("rule '{}' has no THEN", rule.name));
    }
  }

 private:
  enum class Keyword : uint8_t { kVariable, kExpression, kRule, kIf, kOr, kAnd, kThen, kElse, kPriority };
  enum class Part : uint8_t { kNone, kName, kConditions, kThen, kElse };

  void advance_part(const Row& row, Part expected, Part next) {
    if (part_ != expected) {
      row.throw_error("the clause is out of order; expected RULE, IF, AND or OR, THEN, ELSE, PRIORITY");
    }
    part_ = next;
  }

  void declare_variable(const Row& row, RuleVariable variable) {
    variable_names_.insert_name(row.get_text(1, "name"), variables_.size());
    variables_.push_back(variable);
  }

  void read_named_variable(const Row& row) {
    size_t field = 3;
    declare_variable(row, read_variable(row, field));
  }

  // Advances `field` past the variable.
  RuleVariable read_variable(const Row& row, size_t& field) {
    if (const std::optional<uint32_t> named = variable_names_.find_index(row.get_text(field, "object"))) {
      ++field;
      return variables_[*named];
    }
    const std::optional<RuleObject> object = find_object(row, field++);
    if (!object) {
      row.throw_unexpected(field - 1, "object", "NODE, a kind of link, GAGE, SIMULATION or a variable");
    }
    RuleVariable variable;
    if (*object != RuleObject::kSimulation) {
      const std::array names = {&reader_.node_names, &reader_.link_names, &reader_.gauge_names};
      variable.index = row.get_reference(field++, "asset", *names[static_cast<size_t>(*object)]);
    }
    const std::string_view name = row.get_text(field++, "attribute");
    const auto* match = std::ranges::find_if(kAttributeNames, [&](const AttributeName& candidate) {
      return candidate.object == *object && equals_ignoring_case(candidate.name, name);
    });
    if (match != kAttributeNames.end()) {
      variable.attribute = match->attribute;
    } else if (*object == RuleObject::kGauge) {
      reader_.add_unsupported_feature(row, "past rainfall in control rules");
    } else {
      row.throw_unexpected(field - 1, "attribute", "one that the object has");
    }
    return variable;
  }

  // The SI value of one unit of `attribute` as the file writes it.
  double get_scale(RuleAttribute attribute) const {
    switch (attribute) {
      case RuleAttribute::kNodeDepth:
      case RuleAttribute::kNodeMaxDepth:
      case RuleAttribute::kNodeHead:
      case RuleAttribute::kLinkDepth:
      case RuleAttribute::kLinkFullDepth:
      case RuleAttribute::kLinkVelocity:
      case RuleAttribute::kLinkLength:
        return reader_.units.length_m;
      case RuleAttribute::kNodeVolume:
        return std::pow(reader_.units.length_m, 3);
      case RuleAttribute::kNodeInflow:
      case RuleAttribute::kLinkFlow:
      case RuleAttribute::kLinkFullFlow:
        return reader_.units.flow_m3s;
      case RuleAttribute::kGaugeIntensity:
        return reader_.get_rain_rate_scale();
      case RuleAttribute::kLinkTimeOpen:
      case RuleAttribute::kLinkTimeClosed:
      case RuleAttribute::kElapsedTime:
      case RuleAttribute::kClockTime:
        return kSecondsPerDay;  // SWMM looks a control curve up with times in days.
      default:
        return 1;
    }
  }

  double read_value(const Row& row, size_t field, RuleAttribute attribute) const {
    if (attribute == RuleAttribute::kLinkStatus) {
      return read_status(row, field);
    }
    if (attribute == RuleAttribute::kDate) {
      return row.get_day(field, "date");
    }
    if (attribute == RuleAttribute::kDayOfYear) {
      // Month/day counts in 1970, which is not a leap year.
      if (const auto day = parse_date(fmt::format("{}/1970", row.get_text(field, "day")))) {
        return *day + 1;
      }
    }
    const double scale = get_scale(attribute);
    if (scale == kSecondsPerDay && !parse_number(row.get_text(field, "time"))) {
      return row.get_time_s(field, "time");
    }
    return row.get_number(field, "value") * (scale == kSecondsPerDay ? kSecondsPerHour : scale);
  }

  void read_condition(const Row& row) {
    size_t field = 1;
    RuleCondition condition{.is_or = row.has_keyword(0, "OR"), .left = read_variable(row, field)};
    condition.relation = row.get_choice<RuleRelation>(field++, "relation", {"=", "<>", "<", "<=", ">", ">="});
    if (find_object(row, field) || variable_names_.find_index(row.get_text(field, "value"))) {
      condition.right = read_variable(row, field);
    } else {
      condition.value = read_value(row, field, condition.left.attribute);
    }
    reader_.model.rules.back().conditions.push_back(condition);
  }

  void read_setting(const Row& row, const ControlRule& rule, RuleAction& action) {
    if (row.has_keyword(5, "CURVE")) {
      action.kind = RuleActionKind::kCurve;
      action.table = reader_.tables.load_curve(row, 6, get_scale(rule.conditions.back().left.attribute), 1);
    } else if (row.has_keyword(5, "TIMESERIES")) {
      action.kind = RuleActionKind::kTimeSeries;
      action.table = reader_.tables.load_series(row, 6, 1);
    } else if (row.has_keyword(5, "PID")) {
      action.kind = RuleActionKind::kPid;
      action.pid_gain = row.get_number(6, "gain");
      action.pid_integral_time_s = row.get_number(7, "integral time") * 60;
      action.pid_derivative_time_s = row.get_number(8, "derivative time") * 60;
    } else {
      action.setting = row.get_non_negative(5, "setting");
      if (action.setting > 1 && reader_.model.links[action.link].kind != LinkKind::kPump) {
        row.throw_unexpected(5, "setting", "0 to 1");
      }
    }
  }

  void read_action(const Row& row) {
    advance_part(row, part_ == Part::kElse ? Part::kElse : Part::kThen, part_);
    if (find_object(row, 1) != RuleObject::kLink) {
      row.throw_unexpected(1, "object", "a kind of link");
    }
    ControlRule& rule = reader_.model.rules.back();
    RuleAction action{row.get_line_number(), row.get_reference(2, "link", reader_.link_names)};
    if (row.get_choice<bool>(3, "attribute", {"STATUS", "SETTING"})) {
      read_setting(row, rule, action);
    } else {
      action.setting = read_status(row, 5);
    }
    (part_ == Part::kThen ? rule.then_actions : rule.else_actions).push_back(action);
  }

  Reader& reader_;
  Part part_ = Part::kNone;
  NameIndex variable_names_;
  std::vector<RuleVariable> variables_;
};

}  // namespace

void read_rules(Reader& reader) {
  RuleReader rule_reader(reader);
  reader.sections.visit_rows("CONTROL", "control clause",
                             [&](const Row& row) { rule_reader.read_clause(row); });
  rule_reader.check_rule_is_complete();
}

}  // namespace stormmesh::inp
