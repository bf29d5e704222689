#!/usr/bin/env python3
"""Plays the target's bad day with 2,000 quick hosts, and keepers of one core each. Linux only.

Run it from the top of the checkout that is to be measured. It needs go, clang and lld.

Keepers run the checkout's own program, on cores of their own, and pay the module's whole cost. Hosts run the same
program with one line changed, so that a unit costs them nothing: they stand for machines that have their own cores.
Their samples are counted, and are added to the number at 1 ms each on one core a host.
The last line has the number. The exit code is 1 if the run has none. See journal/bonded-by-votes.md.
"""
import argparse
import http.client
import json
import os
import pathlib
import re
import shlex
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterable
from typing import NamedTuple

sys.dont_write_bytecode = True
import programs  # noqa: E402

Process = subprocess.Popen[bytes]

PORTS_A_KEEPER, PROFILER_PORT = 10, 5
CORES_A_SWARM = 4
# The run waits so long past the window for the last claim, and twice as long for the settlement.
OVERTIME_S = 60
ACCEPTED = ("OUTCOME_ACCEPTED", "OUTCOME_PASSED", "OUTCOME_UPHELD")
SCENARIO = """seed = 53
epochs = 1
keepers = {keepers}
swarms = {swarms}

[timing]
work = "{work}s"
validation = "{window}s"
escalation = "2s"

[puzzle]
kind = "{module}"
cost = {cost}

[params]
min_score = 256

[hosts]
count = {hosts}
weights = "{weights}"
mean_score = 2048
"""
SILENT = '\n[[group]]\nbehaviour = "silent"\nweight_share = {silent}\npick = "heaviest"\n'


def parser() -> argparse.ArgumentParser:
    p = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    p.add_argument("--hosts", type=int, default=2000)
    p.add_argument("--keepers", type=int, default=5)
    p.add_argument("--window", type=int, default=80, help="seconds of validation")
    p.add_argument("--work", type=int, default=6, help="seconds of work")
    p.add_argument("--silent", type=float, default=0.25, help="share of the weight that casts no vote")
    p.add_argument("--lost", type=int, default=2, help="keepers that are killed at the seed, the leader first")
    p.add_argument("--weights", default="lognormal:1.5")
    p.add_argument("--benchmark", choices=programs.BENCHMARKS, default="matmul")
    p.add_argument("--cost", type=int, help="by default, that of about 1 ms a unit")
    p.add_argument("--keeper-runner", action="store_true", help="give the keepers a runner")
    p.add_argument("--unchecked", action="store_true", help="end once the claims are final, with a p99 but no number: that spares a long window")
    p.add_argument("--port", type=int, default=22000, help="the first of ten ports for each keeper")
    p.add_argument("--bin", help="keep the programs in this folder, and build them only if it is new")
    p.add_argument("--build-only", action="store_true")
    p.add_argument("--dir", help="keep the run in this new folder")
    p.add_argument("--profile", type=int, default=0, help="with --dir, profile a keeper for so many seconds")
    return p


def family(pid: int) -> list[int]:
    files = pathlib.Path(f"/proc/{pid}/task").glob("*/children")
    return [pid] + [p for file in files for child in file.read_text().split() for p in family(int(child))]


def cpu_s(processes: list[Process]) -> float:
    return sum(time.clock_gettime(~pid << 3 | 2) for p in processes for pid in family(p.pid))  # each process's CPU clock


def pin(process: Process, cores: Iterable[int]) -> None:
    for pid in family(process.pid):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), cores)


class Use(NamedTuple):
    """The seconds of CPU that keepers and hosts have used by some time after the seed."""
    at: float
    keepers: float
    hosts: float


class Day:
    """One run. It adds each process to a list, whose owner must end them."""

    def __init__(self, o: argparse.Namespace, folder: pathlib.Path, built: pathlib.Path, started: list[Process]) -> None:
        self.o, self.folder, self.built, self.started = o, folder, built, started
        self.cores = sorted(os.sched_getaffinity(0))
        self.host_cores = self.cores[o.keepers - o.lost:]
        self.swarms = max(len(self.host_cores) // CORES_A_SWARM, 1)
        self.addresses = [f"127.0.0.1:{o.port + PORTS_A_KEEPER * k}" for k in range(o.keepers)]
        # When a client first held each claim's final fact, by its host.
        self.finals: dict[str, float] = {}
        scenario = SCENARIO + (SILENT if o.silent else "")
        (folder / "scenario.toml").write_text(scenario.format(swarms=self.swarms, module=built / "module.wasm", **vars(o)))
        prepare = [str(built / "assay"), "stage", "prepare", str(folder / "scenario.toml"), "--dir", str(folder / "net"), "--keeper", ",".join(self.addresses)]
        printed = subprocess.run(prepare, check=True, stdout=subprocess.PIPE, text=True).stdout
        self.lines = [shlex.split(line) for line in printed.splitlines() if line.strip() and not line.startswith("#")]
        self.authority = ssl.create_default_context(cafile=folder / "net" / "ca.pem")

    def commands(self, verb: str, program: str = "assay") -> list[list[str]]:
        return [[str(self.built / program)] + line[1:] for line in self.lines if line[1] == verb]

    def start(self, name: str, command: list[str], threads: int) -> Process:
        with open(self.folder / f"{name}.log", "w") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, process_group=0, env=os.environ | {"GOMAXPROCS": str(threads)})
        self.started.append(process)
        return process

    def metrics(self, keeper: int) -> dict[str, float]:
        page = urllib.request.urlopen(f"https://{self.addresses[keeper]}/metrics", timeout=OVERTIME_S, context=self.authority)
        return {name: float(value) for name, value in re.findall(r"(?m)^assay_keeper_(\S+) (\S+)$", page.read().decode())}

    def profiler(self, keeper: int) -> str:
        return f"127.0.0.1:{self.o.port + PORTS_A_KEEPER * keeper + PROFILER_PORT}"

    def start_keepers(self) -> list[Process]:
        """Returns once they have finished their engines' trials, and so use little CPU."""
        runner = ["--runner", str(self.built / "runner")] if self.o.keeper_runner else []
        keepers = [self.start(f"keeper-{k + 1}", command + runner + ["--pprof", self.profiler(k)], 1) for k, command in enumerate(self.commands("keeper"))]
        time.sleep(3)
        for _ in range(4 * OVERTIME_S):
            before = cpu_s(keepers)
            time.sleep(0.5)
            if cpu_s(keepers) - before < 0.25:
                break
        return keepers

    def start_clients(self) -> tuple[list[Process], Process]:
        threads = min(2 * len(self.host_cores) // self.swarms, len(self.host_cores))
        swarms = [self.start(f"swarm-{i}", command, threads) for i, command in enumerate(self.commands("swarm", "assay-hosts"))]
        observer = self.start("observer", self.commands("observe")[0], 2)
        for process in swarms + [observer]:
            if process.stdout is None or b"ready" not in process.stdout.readline():
                sys.exit("a process did not start: run again with --dir, and see its log")
        return swarms, observer

    def follow(self, keeper: int) -> None:
        """Notes the finals, from an address of its own: the observer's questions use up its share of a small keeper."""
        cursor = 0
        while True:
            try:
                connection = http.client.HTTPSConnection(self.addresses[keeper], context=self.authority, source_address=("127.0.0.2", 0))
                request = json.dumps({"cursor": cursor}).encode()
                connection.request("POST", "/assay.v1.RecordService/StreamFacts", len(request).to_bytes(5, "big") + request,
                                   {"Content-Type": "application/connect+json"})
                stream = connection.getresponse()
                while (head := stream.read(5)) and head[0] == 0:
                    for fact in json.loads(stream.read(int.from_bytes(head[1:], "big"))).get("facts", []):
                        cursor += 1
                        if fact["outcome"] in ACCEPTED:
                            self.finals.setdefault(fact["host"], time.monotonic())
            except (OSError, http.client.HTTPException):
                pass
            time.sleep(0.2)

    def await_seed(self, keeper: int) -> float:
        """Returns when the seed came, by the record's own stamp. It asks from an address of its own, as the hosts use up their share."""
        connection = http.client.HTTPSConnection(self.addresses[keeper], context=self.authority, source_address=("127.0.0.3", 0))
        while True:
            connection.request("POST", "/assay.v1.RecordService/GetStatus", "{}", {"Content-Type": "application/json"})
            epoch = json.load(connection.getresponse()).get("epoch", {})
            if stamp := epoch.get("seedAt", epoch.get("seed_at")):
                return time.monotonic() - (time.time() - int(stamp) / 1000)
            time.sleep(0.05)

    def play(self) -> int:
        o, keepers = self.o, self.start_keepers()
        swarms, observer = self.start_clients()
        leader = int(self.metrics(0)["leader"]) - 1
        order = [(leader + k) % o.keepers for k in range(o.keepers)]
        lost, live = [keepers[k] for k in order[:o.lost]], [keepers[k] for k in order[o.lost:]]
        watched = order[-1]
        threading.Thread(target=self.follow, args=(watched,), daemon=True).start()
        subprocess.run(self.commands("stage")[0], check=True, stdout=subprocess.DEVNULL)
        time.sleep(o.work - 1)
        for process, core in zip(live, self.cores):
            pin(process, {core})
        for process in swarms + [observer] + lost:
            pin(process, self.host_cores)
        os.sched_setaffinity(0, self.host_cores)
        seed = self.await_seed(watched)
        for process in lost:
            os.killpg(process.pid, signal.SIGKILL)
        if o.profile:
            url = f"http://{self.profiler(order[o.lost])}/debug/pprof/profile?seconds={o.profile}"
            threading.Thread(target=urllib.request.urlretrieve, args=(url, self.folder / "keeper.prof"), daemon=True).start()
        used = [Use(time.monotonic() - seed, cpu_s(live), cpu_s(swarms))]
        while len(self.finals) < o.hosts and observer.poll() is None and used[-1].at < o.window + OVERTIME_S:
            time.sleep(0.1)
            used.append(Use(time.monotonic() - seed, cpu_s(live), cpu_s(swarms)))
        if o.unchecked:
            p99, end = self.p99(seed, used)
            print(f"unchecked: accepted={len(self.finals)}/{o.hosts} p99={p99:.2f} keeper_cpu_ms={1000 * (end.keepers - used[0].keepers) / o.hosts:.1f}")
            return 0
        for process in live:
            pin(process, self.cores)
        observer.wait(timeout=o.window + 2 * OVERTIME_S)
        # This comes from the hosts' own address, while they still run.
        asked = time.monotonic()
        self.metrics(watched)
        print(f"after the settlement, a keeper answered in {time.monotonic() - asked:.2f} s")
        for process in swarms:
            process.terminate()
        for process in swarms:
            process.wait()
        os.sched_setaffinity(0, self.cores)
        return self.report(seed, used)

    def p99(self, seed: float, used: list[Use]) -> tuple[float, Use]:
        """Returns the time from the seed to the slowest 1% of finals, and the CPU that was used by then."""
        p99 = sorted(self.finals.values())[len(self.finals) * 99 // 100] - seed
        return p99, next((use for use in used if use.at >= p99), used[-1])

    def report(self, seed: float, used: list[Use]) -> int:
        o = self.o
        report = json.loads(subprocess.run(self.commands("check")[0] + ["--json"], stdout=subprocess.PIPE, check=False).stdout)
        (self.folder / "report.json").write_text(json.dumps(report, indent=1))
        epoch, times = report["epochs"][0], sorted(at - seed for at in self.finals.values())
        accepted = min(epoch["honest"]["passed"] + epoch["honest"]["upheld"], len(times))
        p50, (p99, end) = times[len(times) // 2], self.p99(seed, used)
        keeper_cpu, host_cpu = end.keepers - used[0].keepers, end.hosts - used[0].hosts
        validators_s = epoch["validator_samples"] / o.hosts * o.cost / programs.BENCHMARKS[o.benchmark][1] / 1000
        print(f"violations={len(report['violations'] or [])} accepted={accepted}/{o.hosts} outage_s={epoch['outage_s']} killed_at={used[0].at:.2f}",
              f"p50={p50:.1f} p99={p99:.1f} observer_p99={epoch['honest_final_s']['p99']:.1f} validators_s={validators_s:.1f}",
              f"busy: keepers={keeper_cpu / (o.keepers - o.lost) / p99:.2f} hosts={host_cpu / len(self.host_cores) / p99:.2f}",
              f"a claim: keeper_cpu_ms={1000 * keeper_cpu / o.hosts:.1f} keeper_samples={epoch['keeper_samples'] / o.hosts:.1f}",
              f"ballots={epoch['ballots'] / o.hosts:.1f}")
        if report["violations"] or accepted < o.hosts:
            print("no number: a promise was broken, or a claim was lost")
            return 1
        print(f"number {p99 + validators_s:.1f} s")
        return 0


def main(o: argparse.Namespace, day: type[Day]) -> int:
    o.cost = o.cost or programs.BENCHMARKS[o.benchmark][1]
    started: list[Process] = []
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory() as scratch:
        folder, built = pathlib.Path(o.dir or scratch).resolve(), pathlib.Path(o.bin or f"{scratch}/bin").resolve()
        if not built.exists():
            programs.build(built, benchmark=o.benchmark)
        if o.build_only:
            return 0
        folder.mkdir(exist_ok=True)
        try:
            return day(o, folder, built, started).play()
        finally:
            for process in started:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
                    process.wait()


if __name__ == "__main__":
    sys.exit(main(parser().parse_args(), Day))
