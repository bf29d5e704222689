#!/usr/bin/env python3
"""Plays a scenario, and prints one line with its times and outcomes.

usage: play.py ASSAY SCENARIO

It reads the reports of rules 2 and 3. Times are p50/p99/max in the last epoch.
The exit code is that of `assay run`. See journal/one-machine.md.
"""
import json
import pathlib
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from typing import Any

SAMPLES_PER_CLAIM = 128
LOG_TAIL_CHARACTERS = 400
SPREADS = {
    "verdict": "honest_verdict_s",
    "final": "honest_final_s",
    "opened": "honest_opened_s",
    "sent": "ballot_sent_s",
    "ack": "ack_ms",
}


def outcomes(claims: dict[str, Any]) -> str:
    counts = (f"{name}:{n}" for name, n in claims.items() if n and name != "resolved_by")
    return ",".join(counts) or "none"


def describe(report: dict[str, Any]) -> Iterator[str]:
    epoch = report["epochs"][-1]
    for label, field in SPREADS.items():
        if field in epoch:
            yield f"{label}=" + "/".join(f"{epoch[field][at]:.2f}" for at in ("p50", "p99", "max"))
    opened = sum(epoch[kind]["claims"] - epoch[kind]["refused"] for kind in ("honest", "fake"))
    yield f"seed={epoch['seed_s']}"
    yield f"samples={epoch['validator_samples']}+{epoch['keeper_samples']}"
    yield f"share={epoch['keeper_samples'] / (SAMPLES_PER_CLAIM * opened):.3f}"
    yield f"ballots={epoch['ballots']}"
    yield f"honest={outcomes(epoch['honest'])} fake={outcomes(epoch['fake'])}"
    yield f"cpu={report['keeper_cpu_s']:.0f}+{report['host_cpu_s']:.0f}"
    yield f"keeper_ms={epoch.get('keeper_cpu_ms_per_host')}"
    yield f"violations={len(report['violations'] or [])}"


def main(assay: str, scenario: str) -> int:
    with tempfile.TemporaryDirectory() as folder:
        report = pathlib.Path(folder, "report.json")
        run = subprocess.run([assay, "run", scenario, "--report", report], capture_output=True, text=True)
        if report.exists():
            details = " ".join(describe(json.loads(report.read_text())))
        else:
            details = run.stderr[-LOG_TAIL_CHARACTERS:]
    print(pathlib.Path(scenario).stem, f"exit={run.returncode}", details, flush=True)
    return run.returncode


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    sys.exit(main(*sys.argv[1:]))
