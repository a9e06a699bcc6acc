"""Reads a SWMM input file and bounds flows and volumes from its geometry, in SI units."""

import heapq
import math
import re
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path

GRAVITY_M_S2 = 9.81
FOOT_M = 0.3048
# Metres per length unit and L/s per flow unit, by the value of FLOW_UNITS.
UNIT_FACTORS = {"CMS": (1.0, 1000.0), "LPS": (1.0, 1.0), "MLD": (1.0, 11.574),
                "CFS": (FOOT_M, 28.317), "GPM": (FOOT_M, 0.06309), "MGD": (FOOT_M, 43.813)}
POOL_STEP_COUNT = 12
MANHOLE_AREA_M2 = 1.167
LINK_SECTIONS = ("CONDUITS", "PUMPS", "ORIFICES", "WEIRS", "OUTLETS")


@dataclass(frozen=True)
class Link:
    name: str
    section: str
    source: str
    target: str
    fields: list[str]

    def get_number(self, index: int) -> float:
        """Returns column `index` of the link's row, or 0 if the row omits it."""
        return float(self.fields[index]) if index < len(self.fields) and self.fields[index] != "*" else 0.0


@dataclass(frozen=True)
class Pool:
    full_depth_m: float
    volumes_l: list[float]  # At equal steps of depth from 0 to `full_depth_m`.

    def compute_free_volume_l(self, depth_m: float) -> float:
        if max(depth_m, 0) >= self.full_depth_m:
            return 0
        step, fraction = divmod(max(depth_m, 0) / self.full_depth_m * POOL_STEP_COUNT, 1)
        lower_l, upper_l = self.volumes_l[int(step):int(step) + 2]
        return self.volumes_l[-1] - lower_l - fraction * (upper_l - lower_l)


def read_sections(path: Path) -> dict[str, list[list[str]]]:
    """Returns the rows of each section in upper case, because SWMM ignores letter case."""
    sections: dict[str, list[list[str]]] = defaultdict(list)
    section = ""
    for line in path.read_text("utf-8-sig", errors="replace").upper().splitlines():
        fields = [field.strip('"') for field in re.findall(r'"[^"]*"|\S+', line.partition(";")[0])]
        if fields and fields[0].startswith("["):
            section = fields[0].strip("[]")
        elif fields:
            sections[section].append(fields)
    return sections


class Model:
    def __init__(self, path: Path) -> None:
        sections = read_sections(path)
        options = {row[0]: row[-1] for row in sections["OPTIONS"]}
        self.length_unit_m, self.flow_unit_lps = UNIT_FACTORS[options.get("FLOW_UNITS", "CFS")]
        self.outfalls = {row[0] for row in sections["OUTFALLS"]}
        self.storages = {row[0]: row for row in sections["STORAGE"]}
        self.nodes = {row[0]: row for section in ("JUNCTIONS", "STORAGE", "OUTFALLS", "DIVIDERS")
                      for row in sections[section]}
        self.cross_sections = {row[0]: row for row in sections["XSECTIONS"]}
        self.curves: dict[str, list[float]] = defaultdict(list)
        for name, *fields in sections["CURVES"]:
            self.curves[name] += [float(field) for field in fields if not field[0].isalpha()]
        self.links = {row[0]: Link(row[0], section, row[1], row[2], row)
                      for section in LINK_SECTIONS for row in sections[section]}
        self.inlets: dict[str, list[Link]] = defaultdict(list)
        self.outlets: dict[str, list[Link]] = defaultdict(list)
        for link in self.links.values():
            self.inlets[link.target].append(link)
            self.outlets[link.source].append(link)

    def get_invert_m(self, node: str) -> float:
        return float(self.nodes[node][1]) * self.length_unit_m

    def get_full_depth_m(self, node: str) -> float:
        return float(self.nodes[node][2]) * self.length_unit_m

    def get_opening_m(self, link: Link) -> tuple[float, float]:
        """Returns the height and width of the link's cross-section."""
        _, shape, height, width, *_ = self.cross_sections[link.name]
        # Shapes such as EGG have no width of their own, and are about as wide as they are high at most.
        width = height if shape == "CIRCULAR" or float(width) == 0 else width
        return float(height) * self.length_unit_m, float(width) * self.length_unit_m

    def compute_area_m2(self, link: Link) -> float:
        """Exact for circles and rectangles; the bounding rectangle for other shapes."""
        height_m, width_m = self.get_opening_m(link)
        return height_m * width_m * (math.pi / 4 if self.cross_sections[link.name][1] == "CIRCULAR" else 1)

    def compute_capacity_lps(self, link: Link, depth_m: float) -> float:
        """Returns the flow of `link`, fully open and discharging freely, at upstream depth `depth_m`."""
        if link.section == "PUMPS":
            return max(self.curves[link.fields[3]][1::2], default=math.inf) * self.flow_unit_lps
        if link.section == "ORIFICES":
            speed_m_s = link.get_number(5) * math.sqrt(2 * GRAVITY_M_S2 * depth_m)
            return 1000 * self.compute_area_m2(link) * speed_m_s
        if link.section == "WEIRS":
            coefficient = link.get_number(5) * math.sqrt(self.length_unit_m)
            return 1000 * coefficient * self.get_opening_m(link)[1] * math.pow(depth_m, 1.5)
        if link.section == "CONDUITS":
            head_m = depth_m + self.get_invert_m(link.source) - self.get_invert_m(link.target)
            slope = max(head_m, 0) / (link.get_number(3) * self.length_unit_m)
            radius_m = max(self.get_opening_m(link)) / 4
            speed_m_s = math.pow(radius_m, 2 / 3) * math.sqrt(slope) / link.get_number(4)
            flow_limit_lps = link.get_number(8) * self.flow_unit_lps or math.inf
            return min(1000 * self.compute_area_m2(link) * speed_m_s, flow_limit_lps)
        raise ValueError(f"link {link.name}: no capacity formula for section {link.section}")

    def compute_rim_capacity_lps(self, link: Link) -> float:
        """Returns the flow of `link` with its source node full to the rim."""
        crest_m = link.get_number(4) * self.length_unit_m if link.section in ("WEIRS", "ORIFICES") else 0
        return self.compute_capacity_lps(link, max(0, self.get_full_depth_m(link.source) - crest_m))

    def compute_node_volume_m3(self, node: str, elevation_m: float) -> float:
        depth_m = max(0, elevation_m - self.get_invert_m(node))
        if node not in self.storages:
            return MANHOLE_AREA_M2 * depth_m
        depth = depth_m / self.length_unit_m
        shape, *parameters = self.storages[node][4:]
        if shape == "TABULAR":
            points = list(zip(self.curves[parameters[0]][::2], self.curves[parameters[0]][1::2]))
            volume = sum(max(0, min(depth, upper) - lower) * (lower_area + upper_area) / 2
                         for (lower, lower_area), (upper, upper_area) in pairwise(points))
        elif shape == "FUNCTIONAL":
            factor, exponent, constant = map(float, parameters[:3])
            volume = factor * math.pow(depth, exponent + 1) / (exponent + 1) + constant * depth
        else:
            raise ValueError(f"storage node {node}: no volume formula for shape {shape}")
        return volume * self.length_unit_m ** 3

    def get_end_elevations_m(self, conduit: Link) -> dict[str, float]:
        return {node: self.get_invert_m(node) + conduit.get_number(index) * self.length_unit_m
                for node, index in ((conduit.source, 5), (conduit.target, 6))}

    def compute_conduit_volume_m3(self, conduit: Link, elevation_m: float) -> float:
        """The plants store a quarter of the length at each end's depth, and half at their mean."""
        source_m, target_m = (max(0, elevation_m - end_m)
                              for end_m in self.get_end_elevations_m(conduit).values())
        filled_fraction = 0.0
        for depth_m, weight in ((source_m, 0.25), ((source_m + target_m) / 2, 0.5), (target_m, 0.25)):
            fraction = min(max(depth_m / self.get_opening_m(conduit)[0], 0), 1)
            if self.cross_sections[conduit.name][1] == "CIRCULAR":
                angle = 2 * math.acos(1 - 2 * fraction)
                fraction = (angle - math.sin(angle)) / math.tau
            filled_fraction += weight * fraction
        return filled_fraction * self.compute_area_m2(conduit) * conduit.get_number(3) * self.length_unit_m

    def find_pool(self, node: str, full_depth_m: float) -> Pool:
        """Returns the level pool that drains to `node` through conduits alone."""
        invert_m = self.get_invert_m(node)
        parts: list[tuple[float, Callable[[float], float]]] = []  # A sill, and a volume by elevation.
        pending, visited = [(invert_m, node)], set()
        while pending and pending[0][0] < invert_m + full_depth_m:
            sill_m, current = heapq.heappop(pending)
            if current in visited:
                continue
            visited.add(current)
            parts.append((sill_m, partial(self.compute_node_volume_m3, current)))
            for link in self.inlets[current] + self.outlets[current]:
                other = link.source if link.target == current else link.target
                if link.section != "CONDUITS" or other in visited or self.get_invert_m(other) < invert_m:
                    continue
                ends_m = self.get_end_elevations_m(link)
                parts.append((max(sill_m, ends_m[current]), partial(self.compute_conduit_volume_m3, link)))
                heapq.heappush(pending, (max(sill_m, *ends_m.values()), other))
        levels_m = [invert_m + full_depth_m * step / POOL_STEP_COUNT for step in range(POOL_STEP_COUNT + 1)]
        return Pool(full_depth_m, [1000 * sum(compute_m3(max(level_m, sill_m)) - compute_m3(sill_m)
                                              for sill_m, compute_m3 in parts) for level_m in levels_m])
