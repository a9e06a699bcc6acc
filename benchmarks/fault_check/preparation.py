"""Commissions a city with two historians and rain gauges. Each host of the run needs a copy of the result."""

import shutil
from pathlib import Path

from .faults import GAUGE_FAULTS
from .layout import Settings, read_site_rows
from .machines import CERTIFICATE_NAME, PRIVATE_KEY_NAME, PostgresHistorianMachine, run_command
from .network import FIRST_PLC_PORT, FIRST_SITE_PORT, HISTORIAN_PORTS

RAIN_GAUGE_SETTING = 'modbus.rain_gauge = { counter = { address = 40, type = "uint32" }, tip_mm = 0.001 }\n'


def format_field_settings(settings: Settings, site_rows: list[dict[str, str]]) -> str:
    text = (f'[historian]\naddress = "{settings.historian_hosts[0]}:{HISTORIAN_PORTS[0]}"\n'
            f'store = "{settings.disk_directory}/historian-1/historian.sqlite"\n'
            f'[historian_2]\naddress = "{settings.historian_hosts[1]}:{HISTORIAN_PORTS[1]}"\n'
            f'store = "{PostgresHistorianMachine.URI}"\n')
    for index, (row, host) in enumerate(zip(site_rows, settings.assign_site_hosts(site_rows))):
        text += (f'[sites."{row["node"]}"]\naddress = "{host}:{FIRST_SITE_PORT + index}"\n'
                 f'modbus.tcp = "{settings.plant_host}:{FIRST_PLC_PORT + index}"\n')
        if row["rain_gauge"]:
            text += RAIN_GAUGE_SETTING
    return text


def prepare_run(program: Path, directory: Path, scenario: Path, settings: Settings) -> None:
    directory.mkdir(parents=True)
    settings.save(directory)
    storm, deployment_path = directory / "city/storm.toml", directory / "deployment"
    shutil.copytree(scenario.parent, storm.parent)
    storm.write_text(scenario.read_text())
    run_command(program, "check", storm, "--write-sites", directory / "sites.csv")
    (directory / "field.toml").write_text(format_field_settings(settings, read_site_rows(directory)))
    run_command(program, "commission", storm, "--field", directory / "field.toml", "--out", deployment_path,
                "--speed", settings.speed)
    storm.write_text(scenario.read_text() + (GAUGE_FAULTS if settings.has_faults else ""))
    run_command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                "-subj", "/CN=watch", "-keyout", directory / PRIVATE_KEY_NAME,
                "-out", directory / CERTIFICATE_NAME, "-addext",
                "subjectAltName=" + ",".join(f"IP:{host}" for host in settings.historian_hosts))
