#!/usr/bin/env python3
"""Shows who uses the cores after a seal. Linux only.

usage: timeline.py ASSAY SCENARIO SECONDS

It plays the scenario until SECONDS after its first seal, and prints the cores that each kind
of process used in every half second. See journal/one-machine.md.
"""
import collections
import os
import pathlib
import signal
import subprocess
import sys
import time

STEP_S = 0.5
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
USER_TICKS, SYSTEM_TICKS = 11, 12  # fields of /proc/PID/stat, counted after the name


def children(parent: int) -> dict[str, str]:
    """Returns the subcommand of each child, by process ID."""
    lists = pathlib.Path(f"/proc/{parent}/task").glob("*/children")
    pids = [pid for file in lists for pid in file.read_text().split()]
    return {pid: pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1] for pid in pids}


def cpu_seconds(kinds: dict[str, str]) -> dict[str, float]:
    used: dict[str, float] = collections.defaultdict(float)
    for pid, kind in kinds.items():
        fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        used[kind] += (int(fields[USER_TICKS]) + int(fields[SYSTEM_TICKS])) / TICKS_PER_S
    return used


def main(assay: str, scenario: str, seconds: str) -> None:
    run = subprocess.Popen([assay, "run", scenario], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    assert run.stderr
    for line in run.stderr:
        if "validation:" in line:
            break
    kinds, start = children(run.pid), time.monotonic()
    readings = []
    for step in range(int(float(seconds) / STEP_S) + 1):
        time.sleep(max(start + step * STEP_S - time.monotonic(), 0))
        readings.append(cpu_seconds(kinds))
    run.send_signal(signal.SIGINT)
    progress = run.communicate()[1]
    for kind, first in readings[0].items():
        cores = (f"{(b[kind] - a[kind]) / STEP_S:.0f}" for a, b in zip(readings, readings[1:]))
        print(f"{kind} {readings[-1][kind] - first:.0f} core-s:", *cores)
    print(line + progress, end="")


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
