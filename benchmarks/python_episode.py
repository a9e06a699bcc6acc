"""Times one episode of the same rule through `import stormmesh` and through `swmm.toolkit`.

    PYTHONPATH=build/python python3 benchmarks/python_episode.py stormmesh MODEL.inp STEP_S NODE:LINK...
    build-swmm/bin/python3 benchmarks/python_episode.py swmm MODEL.inp STEP_S NODE:LINK...

The rule opens each link in proportion to the depth at its node.
The time covers loading, stepping and the summary.
"""
import importlib
import statistics
import sys
import tempfile
import time
from pathlib import Path

REPEAT_COUNT = 9


def choose_settings(depths_m: list[float]) -> list[float]:
    return [min(1.0, 0.2 + 0.4 * depth_m) for depth_m in depths_m]


def run_stormmesh(directory: Path, model: Path, step_s: int, pairs: list[list[str]]) -> None:
    (directory / "sites.csv").write_text("node,actuators\n" + "\n".join(map(",".join, pairs)))
    (directory / "scenario.toml").write_text(f'[network]\nmodel = "{model}"\nsites = "sites.csv"\n')
    simulation = importlib.import_module("stormmesh").Simulation(directory / "scenario.toml", step_s=step_s)
    while not simulation.step(choose_settings(simulation.state())):
        pass
    simulation.summary()


def run_swmm(directory: Path, model: Path, step_s: int, pairs: list[list[str]]) -> None:
    solver = importlib.import_module("swmm.toolkit.solver")
    enums = importlib.import_module("swmm.toolkit.shared_enum")
    solver.swmm_open(str(model), str(directory / "model.rpt"), str(directory / "model.out"))
    nodes = [solver.project_get_index(enums.ObjectType.NODE, node) for node, _ in pairs]
    links = [solver.project_get_index(enums.ObjectType.LINK, link) for _, link in pairs]
    depth = enums.NodeResult.DEPTH
    solver.swmm_start(0)
    while solver.swmm_stride(step_s):
        for link, setting in zip(links,
                                 choose_settings([solver.node_get_result(node, depth) for node in nodes])):
            solver.link_set_target_setting(link, setting)
    solver.swmm_end()
    solver.swmm_close()


def main() -> None:
    engine, model, step_s, *pairs = sys.argv[1:]
    run_episode = {"stormmesh": run_stormmesh, "swmm": run_swmm}[engine]
    times_ms = []
    for _ in range(REPEAT_COUNT):
        with tempfile.TemporaryDirectory() as directory:
            start_s = time.perf_counter()
            run_episode(Path(directory),
                        Path(model).resolve(), int(step_s), [pair.split(":") for pair in pairs])
            times_ms.append(1000 * (time.perf_counter() - start_s))
    print(f"{engine} {Path(model).stem} {step_s} s: median {statistics.median(times_ms):.1f} ms, "
          f"range {min(times_ms):.1f} to {max(times_ms):.1f}")


if __name__ == "__main__":
    main()
