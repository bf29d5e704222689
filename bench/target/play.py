#!/usr/bin/env python3
"""Plays scenarios/target.toml with other values, and prints its result and who used the cores. Linux only.

usage: play.py ASSAY FOLDER [KEY=VALUE]...

For example, count=1000 'validation="1m"'. An empty value removes the key, and "calm" all faults and groups.
The runner must be on the PATH. FOLDER is new, and gets the run's files and CPU profiles from 5 s after the seal.
The exit code is that of `assay run`. See journal/target.md.
"""
import collections
import json
import os
import pathlib
import re
import subprocess
import sys
import threading
import time
import urllib.request
from typing import Any

SCENARIO = pathlib.Path(__file__).resolve().parents[2] / "scenarios/target.toml"
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
USER_TICKS, SYSTEM_TICKS = 11, 12  # fields of /proc/PID/stat, counted after the name
PROFILE_AFTER_S, PROFILE_S = 5, 15
PROFILED = ("keeper", "relay 1", "relay 2", "relay 3", "swarm")
SPREADS = ("honest_opened_s", "honest_final_s", "ballot_sent_s", "claim_ack_ms", "opening_ack_ms", "ack_ms")
EPOCH_FIGURES = ("honest_hosts_without_claim", "honest_hosts_short_of_reward", "honest_pay_lost", "honest_pay_lost_worst",
                 "honest_calm_pay", "keeper_sample_share", "validator_samples", "ballots", "outage_s", "settled_s")
RUN_FIGURES = ("keeper_peak_rss_mb", "relay_peak_rss_mb", "host_peak_rss_mb", "connections_per_host")


def scenario_with(changes: list[str]) -> str:
    text = SCENARIO.read_text().replace('"../', f'"{SCENARIO.parent}/../')
    for change in changes:
        if change == "calm":
            text = text.partition("[[group]]")[0]
            continue
        key, _, value = change.partition("=")
        text, found = re.subn(rf"(?m)^{key} = .*", f"{key} = {value}" if value else "", text)
        if not found:
            sys.exit(f"{SCENARIO.name} has no key {key}")
    return text


def children(pid: str) -> list[str]:
    return [child for file in pathlib.Path(f"/proc/{pid}/task").glob("*/children") for child in file.read_text().split()]


def cpu_seconds(pid: str) -> float:
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[USER_TICKS]) + int(fields[SYSTEM_TICKS])) / TICKS_PER_S


def available_gb() -> float:
    return int(pathlib.Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0]) / 2**20


class Meter:
    """Adds up the CPU time of a run's processes by their kind."""

    def __init__(self, run: int):
        self.run, self.began, self.free_gb = str(run), time.monotonic(), available_gb()
        self.seen: dict[str, float] = {}

    def processes(self) -> dict[str, str]:
        kinds = {self.run: "run"}
        for pid in children(self.run):
            kinds[pid] = pathlib.Path(f"/proc/{pid}/cmdline").read_text().partition("\0")[2].partition("\0")[0]
            kinds.update(dict.fromkeys(children(pid), "runners"))
        return kinds

    def lap(self, name: str) -> str:
        """Says what was used since the last lap. It leaves out processes that have ended."""
        used: dict[str, float] = collections.defaultdict(float)
        try:
            for pid, kind in self.processes().items():
                now = cpu_seconds(pid)
                used[kind] += now - self.seen.get(pid, 0)
                self.seen[pid] = now
        except OSError:
            name += " (in part)"
        kinds = " ".join(f"{kind}={seconds:.0f}" for kind, seconds in used.items())
        return f"until {name} at {time.monotonic() - self.began:.0f} s, {self.free_gb - available_gb():.1f} GB, core-s: {kinds}"


def save_profile(url: str, file: pathlib.Path) -> None:
    time.sleep(PROFILE_AFTER_S)
    try:
        urllib.request.urlretrieve(f"{url}profile?seconds={PROFILE_S}", file)
    except OSError:
        pass  # its site is lost


def describe(report: dict[str, Any]) -> str:
    words = [f"violations={str(report['violations'])[:300]}"] + [f"{key}={report.get(key)}" for key in RUN_FIGURES]
    for epoch in report["epochs"]:
        words += [f"{key}=" + "/".join(f"{epoch[key][at]:.1f}" for at in ("p50", "p99", "max")) for key in SPREADS if key in epoch]
        words += [f"{key}={epoch.get(key)}" for key in EPOCH_FIGURES]
        words += [f"{key}={n}" for part in ("honest", "honest_pay_lost_by") for key, n in epoch[part].items() if n]
    return " ".join(words).replace("honest_", "")


def main(assay: str, folder: pathlib.Path, changes: list[str]) -> int:
    folder.mkdir()
    scenario, report = folder / "target.toml", folder / "report.json"
    scenario.write_text(scenario_with(changes))
    command = [assay, "run", str(scenario), "--pprof", "--dir", str(folder / "run"), "--report", str(report)]
    run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert run.stderr
    meter, profilers, laps = Meter(run.pid), [], []
    moments = {"epoch 1 work": "the challenge", "epoch 1 validation": "the seal", "epoch 1 (escalation|settled)": "the deadline"}
    with open(folder / "progress", "w", buffering=1) as progress:
        for line in run.stderr:
            progress.write(line)
            served = re.search(r"(\w+ \d+) serves profiles at (\S+)", line)
            if served and served[1].startswith(PROFILED):
                file = folder / f"{served[1].replace(' ', '-')}.prof"
                profilers.append(threading.Thread(target=save_profile, args=(served[2], file), daemon=True))
            for pattern in [pattern for pattern in moments if re.search(pattern, line)]:
                laps.append(meter.lap(moments.pop(pattern)))
            while profilers and "epoch 1 validation" in line:
                profilers.pop().start()
    print(*changes, f"exit={run.wait()} after {time.monotonic() - meter.began:.0f} s")
    print(*laps, describe(json.loads(report.read_text())) if report.exists() else line, sep="\n")
    return run.returncode


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    sys.exit(main(sys.argv[1], pathlib.Path(sys.argv[2]), sys.argv[3:]))
