#!/usr/bin/env python3
"""Measures what a customer's busy job costs a host, and what the host costs the job.

usage: measure.py ASSAY EPOCHS [INIT_FLAG...]

Three keepers share the first cores. Each other core has a real host: in turn one that is alone, one whose
hooks pause a job, and one that competes with a job. Flags override the guide's. See journal/work-hooks.md.
"""
import contextlib
import json
import os
import pathlib
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from typing import Any

GUIDE = "--work 1m --period 30m --surprise --min-score 6554".split()
GUIDE_PERIOD_S = 1800
KINDS = ("alone", "hooks", "competes")
KEEPERS = 3


def free_addresses() -> list[str]:
    with contextlib.ExitStack() as stack:
        sockets = [stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(2 * KEEPERS)]
        found = [f"127.0.0.1:{s.getsockname()[1]}" for s in sockets]
    return [",".join(found[i : i + 2]) for i in range(0, len(found), 2)]


def cpu_seconds(pid: int) -> float:
    fields = pathlib.Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class Market:
    def __init__(self, assay: str, stack: contextlib.ExitStack) -> None:
        self.assay, self.stack = assay, stack
        # Both hold the IDs of processes.
        self.hosts: dict[str, int] = {}
        self.paused_jobs: list[int] = []

    def call(self, *args: str) -> str:
        return subprocess.run([self.assay, *args], check=True, stdout=subprocess.PIPE, text=True).stdout

    def start(self, cores: list[int], *command: str) -> int:
        pinned = ["taskset", "-c", ",".join(map(str, cores)), *command]
        process = self.stack.enter_context(subprocess.Popen(pinned, stderr=subprocess.DEVNULL))
        self.stack.callback(process.kill)
        return process.pid

    def found(self, names: list[str], cores: list[int], flags: list[str]) -> None:
        rows = "".join(f"{name},50000,100000000\n" for name in names)
        pathlib.Path("hosts.csv").write_text("name,weight,balance\n" + rows)
        self.call("init", "--hosts", "hosts.csv", *GUIDE, *flags, "--deal", *free_addresses())
        for config in sorted(pathlib.Path().glob("**/keeper.toml")):
            self.start(cores, self.assay, "keeper", "--config", str(config))
        self.call("status", "--wait", "1m")

    def add_host(self, name: str, core: int) -> None:
        job = 0 if name.startswith("alone") else self.start([core], "sha256sum", "/dev/zero")
        hooks = []
        for flag, signal in (("--before-work", "STOP"), ("--after-work", "CONT")):
            pathlib.Path(name + signal).write_text(f"kill -{signal} {job}\n")
            hooks += [flag, f"sh {name}{signal}"] if name.startswith("hooks") else []
        self.hosts[name] = self.start([core], self.assay, "host", "--dir", f"hosts/{name}", *hooks)
        self.paused_jobs += [job] if hooks else []

    def await_epoch(self, number: int) -> None:
        while int(json.loads(self.call("params", "--json"))["epoch"]["number"]) < number:
            time.sleep(2)

    def results(self, epoch: int) -> list[dict[str, Any]]:
        return [json.loads(line) for line in self.call("results", "--epoch", str(epoch), "--json").splitlines()]


def measure(market: Market, epochs: int, flags: list[str]) -> None:
    cores = sorted(os.sched_getaffinity(0))
    hosts = len(cores) * 3 // 4 // len(KINDS) * len(KINDS)
    names = [f"{KINDS[i % len(KINDS)]}-{i}" for i in range(hosts)]
    market.found(names, cores[:-hosts], flags)
    for name, core in zip(names, cores[-hosts:], strict=True):
        market.add_host(name, core)

    def time_lost() -> list[float]:
        return [time.monotonic() - cpu_seconds(job) for job in market.paused_jobs]

    time.sleep(2)
    lost_before = time_lost()
    market.call("hold", "--epoch", str(epochs + 1))
    market.await_epoch(epochs + 1)
    lost = max(after - before for before, after in zip(lost_before, time_lost(), strict=True)) / epochs
    rows = [row for epoch in range(1, epochs + 1) for row in market.results(epoch)]
    pay = {kind: [r["reward"] - r["fee"] for r in rows if r["name"].startswith(kind)] for kind in KINDS}
    full = statistics.mean(pay["alone"])
    for kind, each in pay.items():
        # Cores differ in speed, so the time that a host got on its core is the steadier figure.
        cpu = statistics.mean(cpu_seconds(pid) for name, pid in market.hosts.items() if name.startswith(kind)) / epochs
        spread = f"{min(each) / full:.1%} to {max(each) / full:.1%}"
        print(f"{kind}: {statistics.mean(each) / full:.2%} of full pay ({spread}), with {cpu:.2f} s of CPU an epoch")
    print(f"a paused job lost at most {lost:.1f} s an epoch, or {lost / GUIDE_PERIOD_S:.2%} of 30 minutes")


def main(assay: str, epochs: str, *flags: str) -> None:
    with contextlib.ExitStack() as stack:
        market = Market(os.path.abspath(assay), stack)
        os.chdir(stack.enter_context(tempfile.TemporaryDirectory()))
        measure(market, int(epochs), list(flags))


if __name__ == "__main__":
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
