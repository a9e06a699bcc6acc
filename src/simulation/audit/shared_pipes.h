// P4, part 7: the pipes through which several branches of one site drain, and what each can pass at most.
#pragma once

#include <span>
#include <vector>

#include "simulation/audit/manifest.h"
#include "simulation/audit/site_geometry.h"

namespace stormmesh::audit {

// Sets AuditedSite::shared_pipes from the model and each site's parent.
void find_shared_pipes(const City& city, const NetworkGeometry& network, std::span<AuditedSite> sites);

}  // namespace stormmesh::audit
