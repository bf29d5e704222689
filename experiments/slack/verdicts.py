#!/usr/bin/env python3
"""Plays a scenario with a shorter work phase, only until 99% of its claims have passed. Linux only.

usage: verdicts.py ASSAY SCENARIO WORK_SECONDS

It prints the seconds from the seal to that moment, and the core-seconds that keepers and
swarms used meanwhile. It checks no promise. See journal/slack.md.
"""
import collections
import http.client
import json
import pathlib
import re
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from typing import Any

POLL_S = 0.005
NS_PER_S = 1e9


def core_seconds(parent: int) -> dict[str, float]:
    used: dict[str, float] = collections.defaultdict(float)
    for children in pathlib.Path(f"/proc/{parent}/task").glob("*/children"):
        for pid in children.read_text().split():
            kind = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
            used[kind] += time.clock_gettime_ns(~int(pid) << 3 | 2) / NS_PER_S  # that process's CPU clock
    return used


def measure(run: subprocess.Popen[str], folder: pathlib.Path) -> str:
    assert run.stderr
    next(line for line in run.stderr if "work:" in line)
    network = next(folder.rglob("network.json"))
    address = re.findall(r"127\.0\.0\.1:\d+", network.read_text())[0]
    keeper = http.client.HTTPSConnection(address, context=ssl._create_unverified_context())

    def epoch() -> dict[str, Any]:
        keeper.request("POST", "/assay.v1.RecordService/GetEpoch", '{"epoch": 1}', {"Content-Type": "application/json"})
        return {key.replace("_", "").lower(): value for key, value in json.load(keeper.getresponse())["epoch"].items()}

    while (left := int(epoch()["sealat"]) / 1000 - time.time()) > POLL_S:
        time.sleep(min(left, 1))
    before = core_seconds(run.pid)
    while True:
        now = epoch()
        if int(now["counts"].get("passed", 0)) >= 0.99 * int(now["counts"]["claims"]):
            break
        time.sleep(max(POLL_S, (time.time() - int(now["sealat"]) / 1000) / 200))
    took, used = time.time() - int(now["sealedat"]) / 1000, {kind: seconds - before[kind] for kind, seconds in core_seconds(run.pid).items()}
    return f"{took:.2f} s, keepers {used['keeper']:.1f}, swarms {used['swarm']:.1f}, claims {now['counts']['claims']}"


def main(assay: str, scenario: str, work: str) -> None:
    with tempfile.TemporaryDirectory() as name:
        file, folder = pathlib.Path(name, "scenario.toml"), pathlib.Path(name, "run")
        file.write_text(re.sub(r'work = ".*"', f'work = "{work}s"', pathlib.Path(scenario).read_text()))
        run = subprocess.Popen([assay, "run", file, "--dir", folder], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        try:
            print(measure(run, folder), flush=True)
        finally:
            run.send_signal(signal.SIGINT)
            run.communicate()


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
