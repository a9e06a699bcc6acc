"""Checks P1 to P4 for a deployment that changed during `stormmesh rehearse`, which the audit cannot follow.

Usage: check_rehearsal.py DEPLOYMENT PLANT_DIRECTORY SITES_CSV RECORDS_CSV LEASES_CSV

SITES_CSV has each site's highest limit of the run. RECORDS_CSV is the historian's `records` view, and
LEASES_CSV the output of export_lease_traces. True releases are not compared with allocations.
"""

import collections
import csv
import itertools
import json
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

Row = dict[str, str]
# Each machine dates its rows by its own wall clock, whose error a rehearsal multiplies by its speed.
CLOCK_TOLERANCE_MS = 3000


def read_rows(path: Path) -> list[Row]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def get_record_key(row: Row) -> tuple[int, int]:
    return int(row["epoch"]), int(row["sequence"])


class Rehearsal:
    def __init__(self, deployment: Path, plant: Path, sites: Path, records: Path, leases: Path) -> None:
        self.actuations = read_rows(plant / "trace/actuations.csv")
        self.water = json.loads((plant / "summary.json").read_text())["water"]
        self.limits_m = {row["node"]: float(row["max_depth_m"]) for row in read_rows(sites)}
        self.records = read_rows(records)
        self.leases = sorted(read_rows(leases), key=lambda row: int(row["time_ms"]))
        deployed_sites = tomllib.loads((deployment / "deployment.toml").read_text())["sites"]
        self.names = [site["name"] for site in deployed_sites]
        self.revoked_sites = {site["name"] for site in deployed_sites if site["is_revoked"]}
        configs = [tomllib.loads(path.read_text()) for path in deployment.glob("sites/*/controller.toml")]
        self.gates = {name for config in configs
                      for name, actuator in zip(config["actuator_names"], config.get("actuators", []))
                      if actuator["limits"]["kind"] == "gate"}

    def check_safety(self) -> Iterator[str]:
        """Each of these four yields a string for every check, which is empty if the check passes."""
        last_change_ms: dict[str, int] = {}
        for row in self.actuations:
            time_ms = int(row["time_ms"])
            is_early = time_ms - last_change_ms.get(row["asset"], -10_000) < 10_000
            is_holding_too_much = (row["asset"] in self.gates and float(row["value"]) < 1
                                   and float(row["true_depth_m"]) > self.limits_m[row["site"]])
            last_change_ms[row["asset"]] = time_ms
            yield str(row) if is_early or is_holding_too_much or int(row["data_age_ms"]) > 60_000 else ""

    def check_log(self) -> Iterator[str]:
        records = {(row["site"], row["epoch"], int(row["sequence"])): row for row in self.records}
        for (site, epoch, sequence), row in records.items():
            has_hole = row["kind"] == "gap" or (sequence > 1 and (site, epoch, sequence - 1) not in records)
            yield f"hole at {row}" if has_hole else ""
        for row in self.actuations:
            record = records.get((row["site"], row["epoch"], int(row["sequence"])))
            if record or row["site"] not in self.revoked_sites:
                is_logged = record and abs(float(record["value"]) - float(row["value"])) < 1e-6
                yield "" if is_logged else f"not logged: {row}"

    def check_conservation(self) -> Iterator[str]:
        water = self.water
        readings = [row for row in self.records if row["kind"] == "overflow"]
        # After the storm the plant holds its last levels, so a count may stand still above the crest. That
        # interval is unknown. No earlier one may be, and the known volumes alone must balance.
        last_rise_keys: dict[str, tuple[int, int]] = {}
        for row in sorted(readings, key=get_record_key):
            if row["volume_ml"] not in ("", "0"):
                last_rise_keys[row["site"]] = get_record_key(row)
        for row in readings:
            if not row["volume_ml"] and get_record_key(row) <= last_rise_keys.get(row["site"], (0, 0)):
                yield f"unknown volume at {row}"
        logged_ml = sum(int(row["volume_ml"] or 0) for row in readings)
        imbalance_ml = (water["inflow_ml"] + water["initial_storage_ml"] - water["final_storage_ml"]
                        - water["treated_ml"] - water["other_outflow_ml"] - logged_ml)
        yield f"{imbalance_ml} ml are unaccounted for" if imbalance_ml else ""

    def check_grants(self) -> Iterator[str]:
        offers: dict[str, int] = {}
        parents: dict[str, str] = {}
        allocations: dict[str, dict[str, int]] = collections.defaultdict(dict)
        waiting_children: dict[str, list[str]] = collections.defaultdict(list)
        excess_since_ms: dict[str, int] = {}
        edges = {(row["site"], row["parent"]) for row in self.leases}

        def move_branch(site: str, parent: str) -> None:
            allocations[parent][site] = allocations[parents.get(site, parent)].pop(site, 0)
            changed_sites.update((parent, parents.get(site, parent)))
            parents[site] = parent

        for time_ms, rows in itertools.groupby(self.leases, lambda row: int(row["time_ms"])):
            changed_sites: set[str] = set()
            for row in rows:
                site, parent = row["site"], row["parent"]
                if not parent:
                    if site not in offers:
                        # An inserted site receives its branches' water before they name it as their parent.
                        for child in list(parents):
                            if (child, site) in edges and parents[child] == parents.get(site):
                                move_branch(child, site)
                    offers[site] = int(row["flow_mlps"])
                    changed_sites.add(site)
                    for child in waiting_children.pop(site, []):
                        move_branch(child, site)
                elif row["flow_mlps"]:
                    allocations[parents.get(site, parent)][site] = int(row["flow_mlps"])
                    changed_sites.add(parents.get(site, parent))
                elif parent in offers or site not in parents:
                    move_branch(site, parent)
                else:  # Its water reaches its old parent until the new one is in service.
                    waiting_children[parent].append(site)
            for site in changed_sites & offers.keys():
                if sum(allocations[site].values()) > offers[site]:
                    excess_since_ms.setdefault(site, time_ms)
                elif time_ms - (start_ms := excess_since_ms.pop(site, time_ms)) > CLOCK_TOLERANCE_MS:
                    yield f"the offer of {self.names[int(site)]} is exceeded from {start_ms} to {time_ms} ms"
                else:
                    yield ""
        for site, start_ms in excess_since_ms.items():
            yield f"the offer of {self.names[int(site)]} is exceeded from {start_ms} ms on"


def main() -> int:
    rehearsal = Rehearsal(*map(Path, sys.argv[1:]))
    has_failed = False
    for name, checks in [("P1", rehearsal.check_safety()), ("P2", rehearsal.check_log()),
                         ("P3", rehearsal.check_conservation()), ("P4", rehearsal.check_grants())]:
        results = list(checks)
        violations = [result for result in results if result]
        print(f"{name}: {len(results)} checked, {len(violations)} violations", *violations[:10], sep="\n  ")
        has_failed |= bool(violations) or not results
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
