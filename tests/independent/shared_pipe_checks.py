"""Part 7 of P4, for each conduit that is the only way from two or more branches to their parent."""

from dataclasses import replace

from findings import Findings
from grant_checks import replay_changes
from release_checks import add_metering_tolerance
from run_files import Run, group_by
from swmm_model import Link, Model


def find_bridges(model: Model, outfalls: set[str]) -> dict[str, dict[str, Link]]:
    """Returns by node the links that every path to `outfalls` uses, each directed toward them."""
    tree_links: dict[str, Link] = {}
    route_names: dict[str, set[str]] = {outfall: set() for outfall in outfalls}
    loop_names: set[str] = set()
    queue = sorted(outfalls)
    for node in queue:
        for link in model.inlets[node] + model.outlets[node]:
            other = link.source if link.target == node else link.target
            if other not in route_names:
                tree_links[link.name] = replace(link, source=other, target=node)
                route_names[other] = route_names[node] | {link.name}
                queue.append(other)
            elif link.name not in tree_links:
                loop_names |= route_names[node] ^ route_names[other]
    return {node: {name: tree_links[name] for name in route_names.get(node, set()) - loop_names}
            for node in model.nodes}


def compute_pipe_capacity_lps(model: Model, pipe: Link) -> float:
    """With its source at the rim, which is at least the pipe's crown, plus any surcharge depth."""
    row = model.nodes[pipe.source]
    surcharge_m = float(row[4]) * model.length_unit_m if pipe.source not in model.storages and row[4:] else 0
    rim_m = max(model.get_full_depth_m(pipe.source), model.get_opening_m(pipe)[0])
    return model.compute_capacity_lps(pipe, rim_m + surcharge_m)


def check_shared_pipes(model: Model, outfalls: set[str], run: Run, findings: Findings) -> None:
    bridges = find_bridges(model, outfalls)
    for parent, changes in group_by(run.holdings, lambda row: row.site).items():
        uses = [(branch, link) for branch in run.branches[parent] for name, link in bridges[branch].items()
                if name not in bridges[parent] and link.section == "CONDUITS"]
        for name, pipe_uses in group_by(uses, lambda use: use[1].name).items():
            if len(pipe_uses) < 2:
                continue
            limit_lps = add_metering_tolerance(compute_pipe_capacity_lps(model, pipe_uses[0][1]))
            for time_ms, _, holdings_lps in replay_changes(changes):
                if run.has_missing_leases(parent, time_ms, time_ms):
                    continue
                held_lps = sum(holdings_lps.get(branch, 0) for branch, _ in pipe_uses
                               if not run.has_missing_leases(branch, time_ms, time_ms))
                findings.check("P4.7.shared_pipe", held_lps <= limit_lps, name, "at", time_ms, "carries",
                               held_lps, "of", limit_lps)
