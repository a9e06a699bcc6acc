// Domain decomposition: divides a network into parts that solvers can advance separately for some steps.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "model/city/city.h"

namespace stormmesh::native {

// The nodes that one solver owns, and around them a halo of nodes that others own. A link belongs to the
// owner of its `from_node`. An index into `nodes` or `links` is called local.
struct Subdomain {
  std::vector<uint32_t> nodes;  // Ascending.
  std::vector<uint32_t> links;  // Ascending: those with both ends in `nodes`.

  // The local index, or kNoIndex.
  uint32_t find_node(uint32_t node) const;
  uint32_t find_link(uint32_t link) const;
};

struct Decomposition {
  std::vector<uint32_t> owner_by_node;  // Into `subdomains`.
  std::vector<Subdomain> subdomains;
};

// Whether all that `model` describes acts only between the two ends of a link or within a rule, and water
// leaves only at outfalls and by flooding.
bool is_decomposable(const Model& model);

// At most `max_count` subdomains of about equal size, each with the nodes within `halo_depth` links of its
// own. The nodes of a control rule have one owner. `node_order` is from order_nodes_depth_first().
Decomposition decompose_network(const City& city, std::span<const uint32_t> node_order, size_t max_count,
                                size_t halo_depth);

// Builds cities that have only what a solver reads of one subdomain, by its local indices.
class SubdomainExtractor {
 public:
  // The model of `city` must be decomposable, and `city` must outlive this object.
  explicit SubdomainExtractor(const City& city);

  City extract_city(const Subdomain& subdomain) const;

 private:
  const City& city_;
  std::vector<uint32_t> outlet_nodes_;  // By subcatchment; see find_outlet_node().
};

}  // namespace stormmesh::native
