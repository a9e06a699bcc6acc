#!/usr/bin/python3
"""Prints the share of each part of the simulator in a profile from `perf record`.

A function counts for the source file that defines it, together with all that was inlined into it.
"""
import argparse
import collections
import re
import subprocess
import sys
from pathlib import Path

from sweep import ROOT

# The first pattern that matches a function's object file, or else its name or library, gives its part.
PART_PATTERNS = {
    "kernel": r"kernel\.kallsyms",
    "plant: runoff": r"plant/.*(runoff|soil|weather|lateral_inflows|intakes)\.cpp|update_subareas",
    "plant: routing": r"plant/.*native/",
    "plant: devices and meters": r"model/plant/",
    "commissioning and input": r"model/(commissioning|city)/",
    "radio": r"model/radio/|partition_radio|frame_store",
    "log, statuses and historian":
        r"controller/.*(uplink|event_log)/|historian|crypto|sqlite|site_disk|disk_medium"
        r"|protocol/.*(status|record|upload|checksum)",
    "audit and evidence": r"simulation/audit/|plant_recorder|time_series",
    "controllers": r"src/core/",
    "sweep and site hosts": r"src/simulation/|worker_pool",
    "C library": r"libc\.so|libm\.so",
    "other": r"",
}


def map_symbols_to_objects(build_directory: Path) -> dict[str, str]:
    object_paths = sorted((build_directory / "src").rglob("*.o"))
    listing = subprocess.run(["gcc-nm", "--print-file-name", "--defined-only", *object_paths],
                             capture_output=True, text=True, check=True).stdout
    return {strip_clone_suffix(line.split()[-1]): line.split(":")[0] for line in listing.splitlines()}


def strip_clone_suffix(symbol: str) -> str:
    return symbol.split(".")[0]


def count_samples_by_part(profile_path: Path, build_directory: Path) -> collections.Counter[str]:
    object_paths = map_symbols_to_objects(build_directory)
    report = subprocess.run(["perf", "report", "--input", profile_path, "--quiet", "--no-demangle",
                             "--fields", "sample,dso,symbol"], capture_output=True, text=True, check=True)
    sample_counts: collections.Counter[str] = collections.Counter()
    for sample_count, library, _, symbol, *_ in filter(None, map(str.split, report.stdout.splitlines())):
        origin = f"{object_paths.get(strip_clone_suffix(symbol), library)} {symbol}"
        part = next(part for part, pattern in PART_PATTERNS.items() if re.search(pattern, origin))
        sample_counts[part] += int(sample_count)
    return sample_counts


def print_shares(arguments: list[str]) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("profile", type=Path, help="the output of perf record")
    parser.add_argument("--build-directory", type=Path, default=ROOT / "build", help="of the program")
    options = parser.parse_args(arguments)
    sample_counts = count_samples_by_part(options.profile, options.build_directory)
    for part, sample_count in sample_counts.most_common():
        print(f"{sample_count / sample_counts.total():6.1%}  {part}")


if __name__ == "__main__":
    print_shares(sys.argv[1:])
