// What domain decomposition must know of control rules, which act at a distance.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/city/model.h"
#include "model/plant/native/subdomains.h"

namespace stormmesh::native {

// Whether no rule keeps state, or takes its measurement from the rule before it.
bool are_rules_independent(const Model& model);

// The sets of nodes that rules connect: those that a rule reads, and the ends of the links that it reads or
// sets.
class RuleGroups {
 public:
  explicit RuleGroups(const Model& model);

  // The other members of the group that `node` represents; empty if it represents none.
  std::span<const uint32_t> get_members(uint32_t node) const { return members_[node]; }
  // `node` itself if no rule concerns it.
  uint32_t get_representative(uint32_t node) const { return representatives_[node]; }

 private:
  std::vector<uint32_t> representatives_;
  std::vector<std::vector<uint32_t>> members_;
};

// Gives `model`, which is that of `subdomain`, the rules of `whole` that act in it. The subdomain must have
// all or none of each group.
void extract_rules(const Model& whole, const Subdomain& subdomain, Model& model);

}  // namespace stormmesh::native
