#include "model/plant/native/rule_groups.h"

#include <algorithm>
#include <numeric>

namespace stormmesh::native {
namespace {

bool is_of_node(RuleVariable variable) { return variable.attribute <= RuleAttribute::kNodeInflow; }

bool is_of_link(RuleVariable variable) {
  return !is_of_node(variable) && variable.attribute <= RuleAttribute::kLinkTimeClosed;
}

void visit_variables(auto& rule, const auto& visit) {
  for (auto& condition : rule.conditions) {
    visit(condition.left);
    if (condition.right) {
      visit(*condition.right);
    }
  }
}

void visit_actions(auto& rule, const auto& visit) {
  std::ranges::for_each(rule.then_actions, visit);
  std::ranges::for_each(rule.else_actions, visit);
}

// An expression counts as reading every named variable.
std::vector<uint32_t> list_rule_nodes(const Model& model, const ControlRule& rule) {
  std::vector<uint32_t> nodes;
  const auto add_link = [&](uint32_t link) {
    nodes.insert(nodes.end(), {model.links[link].from_node, model.links[link].to_node});
  };
  const auto add_asset = [&](RuleVariable variable) {
    if (is_of_node(variable)) {
      nodes.push_back(variable.index);
    } else if (is_of_link(variable)) {
      add_link(variable.index);
    }
  };
  visit_actions(rule, [&](const RuleAction& action) { add_link(action.link); });
  visit_variables(rule, [&](RuleVariable variable) {
    add_asset(variable);
    if (variable.attribute == RuleAttribute::kExpression) {
      std::ranges::for_each(model.rule_variables, add_asset, &NamedVariable::variable);
    }
  });
  return nodes;
}

}  // namespace

bool are_rules_independent(const Model& model) {
  bool has_measurement = false;
  for (const ControlRule& rule : model.rules) {
    visit_actions(rule, [&](const RuleAction& action) {
      has_measurement |= action.kind == RuleActionKind::kCurve || action.kind == RuleActionKind::kPid;
    });
  }
  return !has_measurement;
}

RuleGroups::RuleGroups(const Model& model)
    : representatives_(model.nodes.size()), members_(model.nodes.size()) {
  std::iota(representatives_.begin(), representatives_.end(), 0);
  const auto find_root = [this](uint32_t node) {
    while (representatives_[node] != node) {
      node = representatives_[node] = representatives_[representatives_[node]];
    }
    return node;
  };
  for (const ControlRule& rule : model.rules) {
    const std::vector<uint32_t> nodes = list_rule_nodes(model, rule);
    for (const uint32_t node : nodes) {
      const uint32_t root = find_root(nodes.front());
      representatives_[find_root(node)] = root;
    }
  }
  for (uint32_t node = 0; node < representatives_.size(); ++node) {
    if (const uint32_t root = representatives_[node] = find_root(node); root != node) {
      members_[root].push_back(node);
    }
  }
}

void extract_rules(const Model& whole, const Subdomain& subdomain, Model& model) {
  const auto localise_variable = [&](RuleVariable& variable) {
    if (is_of_node(variable)) {
      variable.index = subdomain.find_node(variable.index);
    } else if (is_of_link(variable)) {
      variable.index = subdomain.find_link(variable.index);
    }
  };
  for (const ControlRule& rule : whole.rules) {
    const std::vector<uint32_t> nodes = list_rule_nodes(whole, rule);
    if (nodes.empty() || subdomain.find_node(nodes.front()) == kNoIndex) {
      continue;
    }
    ControlRule& local_rule = model.rules.emplace_back(rule);
    visit_variables(local_rule, localise_variable);
    visit_actions(local_rule, [&](RuleAction& action) {
      action.link = subdomain.find_link(action.link);
      if (action.kind == RuleActionKind::kTimeSeries) {
        model.series[action.table] = whole.series[action.table];
      }
    });
  }
  model.rule_expressions = whole.rule_expressions;
  model.rule_variables = whole.rule_variables;
  std::ranges::for_each(model.rule_variables, localise_variable, &NamedVariable::variable);
}

}  // namespace stormmesh::native
