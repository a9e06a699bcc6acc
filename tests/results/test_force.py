"""--force replaces a command's own output, and never a user's file or an input."""
import fcntl
import os

import pytest
from conftest import run_program


def read_tree(directory):
    return {path.relative_to(directory).as_posix(): path.read_bytes()
            for path in directory.rglob("*") if path.is_file()}


def test_run_removes_all_of_a_cluster_run_but_the_users_files(scenario, tmp_path):
    output = tmp_path / "out"
    run_program("cluster", scenario, "--out", output, "--duration-h", 0.05, "--speed", 100, "--trace")
    run_program("report", output, "--no-baselines")
    own_names = {
        "notes.txt", "evidence/photo.bin", "evidence/letter.pdf", "state/budget.xlsx", "state/sites/1.jpg"
    }
    for name in own_names:
        (output / name).parent.mkdir(exist_ok=True)
        (output / name).write_text("kept")
    run_program("run", scenario, "--out", output, "--policy", "passive", "--force")
    run_program("run", scenario, "--out", tmp_path / "fresh", "--policy", "passive")
    assert set(read_tree(output)) == set(read_tree(tmp_path / "fresh")) | own_names


@pytest.mark.parametrize("command, name", [
    ("run", "summary.json"), ("run", "run.json"), ("run", "nodes.csv"), ("run", "results.out"),
    ("cluster", "report.html"), ("compare", "comparison.csv"), ("compare", "annual.csv")])
def test_a_users_file_with_the_name_of_a_result_is_refused(scenario, command, name):
    (scenario.parent / name).write_text("{}")
    expected = read_tree(scenario.parent)
    assert name in run_program(command, scenario, "--out", scenario.parent, "--force", status=2).stderr
    assert read_tree(scenario.parent) == expected


@pytest.mark.parametrize("command", ["run", "compare"])
def test_an_input_among_earlier_results_is_refused(scenario, command):
    run_program(command, scenario, "--out", scenario.parent, "--policy", "passive")
    (scenario.parent / "sites.csv").rename(scenario.parent / "nodes.csv")
    scenario.write_text(scenario.read_text().replace("sites.csv", "nodes.csv"))
    expected = read_tree(scenario.parent)
    assert "is an input" in run_program(command, scenario, "--out", scenario.parent, "--force",
                                        status=2).stderr
    assert read_tree(scenario.parent) == expected


@pytest.mark.parametrize("name", ["city.inp", "sites.csv", "storm.toml", "link.csv", "thesis.txt"])
def test_check_overwrites_only_a_table_of_sites_that_is_no_input(scenario, name):
    directory = scenario.parent
    (directory / "link.csv").symlink_to("sites.csv")
    (directory / "thesis.txt").write_text("kept")
    for _ in range(2):
        run_program("check", scenario, "--write-sites", directory / "defaults.csv", "--force")
    expected = read_tree(directory)
    run_program("check", scenario, "--write-sites", directory / name, "--force", status=2)
    assert read_tree(directory) == expected


def test_generate_replaces_only_a_generated_city(scenario, tmp_path):
    for seed in (1, 2):
        run_program("generate", "--sites", 40, "--seed", seed, "--out", tmp_path / "generated", "--force")
    expected = read_tree(scenario.parent)
    run_program("generate", "--sites", 40, "--out", scenario.parent, "--force", status=2)
    assert read_tree(scenario.parent) == expected


def test_compare_leaves_no_run_of_the_earlier_comparison(scenario, tmp_path):
    run_program("compare", scenario, "--out", tmp_path, "--policy", "local")
    (tmp_path / "runs" / "notes.txt").write_text("kept")
    run_program("compare", scenario, "--out", tmp_path, "--policy", "mesh", "--force")
    assert sorted(os.listdir(tmp_path / "runs")) == ["notes.txt", "storm.mesh.1", "storm.passive.1"]


@pytest.mark.parametrize("command", ["run", "cluster", "compare"])
def test_a_directory_that_another_command_holds_is_refused(scenario, tmp_path, command):
    descriptor = os.open(tmp_path, os.O_RDONLY)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert "still writing" in run_program(command, scenario, "--out", tmp_path, "--force", status=2).stderr
    os.close(descriptor)
    assert os.listdir(tmp_path) == ["city"]
