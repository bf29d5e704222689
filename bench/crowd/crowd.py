#!/usr/bin/env python3
"""Plays a crowd of steady hosts against keepers and relays that are pinned to a few cores of their own.

    bench/crowd/crowd.py ./assay
    bench/crowd/crowd.py ./assay --hosts 6000 --keeper-cores 0-1 --relay-cores 2 --host-cores 3-7

The first needs 32 cores and 30 GB, and the second is a quarter of it. Each host has its own connections. To compare
with version 6, build that with `patch -p1 < version-6.patch`, or give both builds --plain-swarms. Take medians of three runs.

The last line has the figures. The exit code is that of `assay check`, or 2 if the hosts' cores were the limit.
"""
import argparse
import json
import os
import re
import shlex
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from profiles import Profiler
from usage import KEEPER, RELAY, ROLES, SWARM, Sampler

Json = dict[str, Any]

SCENARIO = """steady_work = true
seed = 7
epochs = 1
keepers = {keepers}
swarms = {swarms}
relays = {relays}

[timing]
work = "{work}s"
validation = "{validation}s"
escalation = "20s"

[puzzle]
cost = 1

[params]
min_score = 64

[hosts]
count = {hosts}
weights = "pareto:2"
mean_score = {score}
"""
PORTS_A_SERVER = 4
HOSTS_A_RELAY = 3334  # as in the target, which has 30 for 100,000
HOSTS_A_SWARM = 5000
BURST_S = 5  # how long the bursts after the challenge and before the seal are taken to last
MOST_BUSY = 0.85  # beyond this share of their cores, the hosts would be measuring themselves
QUIET = 0.5
SLICE_S = 0.02  # how long a slowed process runs at a go


def cores(text: str) -> list[int]:
    """Read a list such as 0-3,8."""
    spans = [[int(n) for n in part.split("-")] for part in text.split(",")]
    return [core for span in spans for core in range(span[0], span[-1] + 1)]


class Run:
    """One network, in the current folder."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args = args
        self.cores = {KEEPER: args.keeper_cores, RELAY: args.relay_cores, SWARM: args.host_cores}
        self.sampler = Sampler({role: len(own) for role, own in self.cores.items()})
        self.processes: list[subprocess.Popen[bytes]] = []
        self.ends: dict[str, float] = {}  # when each stage ended
        self.profiler = Profiler()
        addresses = [f"127.0.0.1:{args.port + PORTS_A_SERVER * i}" for i in range(args.keepers + args.relays)]
        self.addresses = {KEEPER: addresses[: args.keepers], RELAY: addresses[args.keepers :]}
        Path("crowd.toml").write_text(SCENARIO.format(**vars(args)))
        self.script: Json = json.loads(subprocess.check_output([
            args.assay, "stage", "prepare", "crowd.toml", "--dir", "net", "--json",
            "--keeper", ",".join(self.addresses[KEEPER]), "--relay", ",".join(self.addresses[RELAY]),
        ]))
        authority = json.loads(Path("net/network.json").read_text())["ca_pem"]
        secure = urllib.request.HTTPSHandler(context=ssl.create_default_context(cadata=authority))
        self.web = urllib.request.build_opener(urllib.request.ProxyHandler({}), secure)

    def get(self, address: str, path: str, body: Json | None = None) -> bytes:
        """Return a server's answer, which is empty if it gives none."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"https://{address}{path}", data, {"Content-Type": "application/json"})
        try:
            with self.web.open(request, timeout=30) as response:
                return bytes(response.read())
        except OSError:
            return b""

    def start(self, name: str, line: str, on: list[int], threads: int) -> subprocess.Popen[bytes]:
        words = ["taskset", "-c", ",".join(map(str, on)), *shlex.split(line)]
        with open(f"{name}.log", "wb") as log:
            process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, env={**os.environ, "GOMAXPROCS": str(threads)})
        self.processes.append(process)
        return process

    def start_all(self, role: str, flags: str = "", least_threads: int = 2) -> list[subprocess.Popen[bytes]]:
        lines, on = self.script[role + "s"], self.cores[role]
        threads = max(least_threads, -(-len(on) // len(lines)))
        started = [self.start(f"{role}-{i + 1}", f"{line} {flags} {self.profile_flag(role, i)}", on, threads) for i, line in enumerate(lines)]
        self.sampler.watch(role, [process.pid for process in started])
        return started

    def profile_flag(self, role: str, number: int) -> str:
        """Have each server profiled, and the first swarm."""
        if not self.args.profile or role == SWARM and number > 0:
            return ""
        servers = self.args.keepers + self.args.relays
        return self.profiler.flag(role, self.args.port + PORTS_A_SERVER * servers + len(self.profiler.addresses))

    def await_epoch(self, done: Callable[[Json], object]) -> Json:
        revision = 0
        while True:
            answer = self.get(self.addresses[KEEPER][0], "/assay.v1.NodeService/Watch", {"afterRevision": revision, "waitMs": 20000})
            epoch: Json = json.loads(answer or "{}").get("epoch", {})
            if not epoch:
                time.sleep(0.2)
            elif done(epoch):
                return epoch
            else:
                revision = int(epoch.get("revision", 0))

    def await_quiet(self) -> None:
        """Wait until the hosts have connected, which shows as idle cores."""
        for _ in range(60):
            time.sleep(1)
            now = time.time()
            if all(self.sampler.busy(role, now - 1, now) < QUIET for role in ROLES):
                return

    def start_servers(self) -> None:
        self.start_all(KEEPER, "--memory 4GiB")
        while not all(self.get(address, "/readyz") for address in self.addresses[KEEPER]):
            time.sleep(0.2)
        await_first_lines(self.start_all(RELAY, "--memory 6GiB", self.args.relay_threads))

    def start_hosts(self) -> list[subprocess.Popen[bytes]]:
        swarms = self.start_all(SWARM, "" if self.args.plain_swarms else "--work-from-arrival")
        await_first_lines(swarms)
        self.await_quiet()
        return swarms

    def play(self) -> int:
        """Play one epoch, and print what it cost."""
        observer = self.start("observer", self.script["observer"], self.cores[SWARM], len(self.cores[SWARM]))
        await_first_lines([observer])
        self.ends["start"] = time.time()
        swarms = self.start_hosts()
        self.ends["connect"] = time.time()
        self.profiler.start()
        calls_before = self.relays_counts("requests_total")
        subprocess.run(shlex.split(self.script["release"]), check=True, stdout=subprocess.DEVNULL)
        epoch = self.await_epoch(lambda e: e.get("seal"))
        work_at, seal_at, sealed_at = (int(epoch[name]) / 1000 for name in ("workAt", "sealAt", "sealedAt"))
        self.ends |= {"held": work_at - 0.1, "challenge": work_at + BURST_S, "early posts": seal_at - self.args.work / 6, "last posts": seal_at}
        with slowed(self.sampler.pids[self.args.slow], self.args.by):
            self.await_epoch(lambda e: int(e["number"]) > 1)
        self.ends["until settled"] = time.time()
        observer.wait()
        self.ends["archive and read-back"] = time.time()
        self.sampler.stop()
        self.show_traffic(calls_before)
        for swarm in swarms:
            swarm.terminate()  # each then writes the rest of its history
        for swarm in swarms:
            swarm.wait()
        self.stop()
        show_warnings()
        checked = subprocess.run([self.args.assay, "check", "net/history", "--json"], stdout=subprocess.PIPE, check=False)
        Path("report.json").write_bytes(checked.stdout)
        return self.summarize(json.loads(checked.stdout), sealed_at - seal_at) or checked.returncode

    def summarize(self, report: Json, freeze_s: float) -> int:
        hosts, epoch, ends, used = self.args.hosts, report["epochs"][0], self.ends, self.sampler
        # The report counts from the freeze. This counts from the end of the work, so that work put off until between them shows.
        p99 = epoch.get("honest_final_s", {}).get("p99", 0) + freeze_s
        challenge, seal = ends["held"], ends["last posts"]
        ends["until final"] = min(seal + max(p99, 0.1), ends["until settled"] - 0.1)
        stages = sorted(ends.items(), key=lambda stage: stage[1])
        print(f"{'stage':22} seconds | CPU a host, us: keepers relays  hosts | cores busy, %: keepers relays hosts")
        for (_, since), (name, until) in zip(stages, stages[1:]):
            cpu = "".join(f"{used.cpu_s(role, since, until) * 1e6 / hosts:7.0f}" for role in ROLES)
            busy = "".join(f"{used.busy(role, since, until) * 100:7.0f}" for role in ROLES)
            print(f"{name:22} {until - since:7.1f} | {'':16}{cpu} | {'':13}{busy}")
            for role in ROLES:
                self.profiler.merge(role, since, until, name.split()[-1] if name.startswith("until") else name.split()[0])
        print("peak memory, MB:", *(f"{role}s {used.peak_mb(role):.0f}" for role in ROLES), "| connections a host:", report["connections_per_host"])
        calm = max(epoch["honest_calm_pay"], 1)
        print("claims:", *(f"{k}={v}" for k, v in epoch["honest"].items() if v and k != "resolved_by"), "| pay lost, %:",
              *(f"{k}={100 * v / calm:.3f}" for k, v in epoch["honest_pay_lost_by"].items()), f"worst={100 * epoch['honest_pay_lost_worst']:.1f}")
        bursts = [(challenge, challenge + 1), (seal - BURST_S, seal), (seal, ends["until final"])]
        hosts_busy = max(used.busy(SWARM, *burst) for burst in bursts)
        keepers_ms, relays_ms = (used.cpu_s(role, challenge, stages[-1][1]) * 1e3 / hosts for role in (KEEPER, RELAY))
        # The report's baseline moves with the host's margin, so the pay itself is printed too.
        print(f"hosts={hosts} final_p99_s={p99:.2f} freeze_s={freeze_s:.2f} keeper_cpu_ms_per_host={keepers_ms:.3f}",
              f"relay_cpu_ms_per_host={relays_ms:.3f} pay_lost_percent={100 * epoch['honest_pay_lost']:.3f} pay={epoch['honest_pay']}",
              f"hosts_busy={hosts_busy:.2f} violations={len(report['violations'] or [])}")
        return 2 if hosts_busy > MOST_BUSY else 0

    def idle(self) -> int:
        """Measure hosts that wait for a challenge, as they do for most of an epoch that comes by surprise."""
        empty = self.minute(6)
        self.start_hosts()
        time.sleep(10)
        full = self.minute(self.args.idle)
        print("a minute with no host:", *(f"{key}={value:.0f}" for key, value in empty.items()))
        print("a host's minute:", *(f"{key}={(full[key] - empty[key]) / self.args.hosts:.1f}" for key in full))
        return 0

    def minute(self, seconds: int) -> dict[str, float]:
        """Return what is used in a minute, by a measurement of some seconds."""
        calls, began = self.relays_calls(), time.time()
        time.sleep(seconds + 0.2)
        used = {f"{role}_cpu_us": 1e6 * self.sampler.cpu_s(role, began, began + seconds) for role in ROLES}
        used["calls"] = self.relays_calls() - calls
        return {key: 60 * value / seconds for key, value in used.items()}

    def relays_counts(self, metric: str) -> Counter[str]:
        """Return a counter of the relays, summed by its first label."""
        counts: Counter[str] = Counter()
        for address in self.addresses[RELAY]:
            for label, value in re.findall(rf'^assay_relay_{metric}{{\w+="(.*?)".* (\S+)$', self.get(address, "/metrics").decode(), re.MULTILINE):
                counts[label] += int(float(value))
        return counts

    def relays_calls(self) -> int:
        return self.relays_counts("requests_total").total()

    def show_traffic(self, calls_before: Counter[str]) -> None:
        """Print what relays were asked in the epoch, and what they sent to keepers. A resent opening shows as over 1."""
        for title, counts in (("calls", self.relays_counts("requests_total") - calls_before), ("questions", self.relays_counts("questions_total"))):
            print(f"{title} a host:", *(f"{name}={count / self.args.hosts:.2f}" for name, count in counts.most_common() if count > self.args.hosts / 100))

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


@contextmanager
def slowed(pids: list[int], factor: float) -> Iterator[None]:
    """Let some processes run only one part in factor of the time."""
    over = threading.Event()

    def stutter() -> None:
        while factor > 1 and not over.wait(SLICE_S):
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)
            time.sleep((factor - 1) * SLICE_S)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=stutter, daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def show_warnings() -> None:
    """Print the commonest warnings of all programs. An accusation is one."""
    logs = "".join(log.read_text() for log in Path().glob("*.log"))
    warnings = Counter(re.findall(r'level=(?:WARN|ERROR) msg="([^"]{,50})', logs))
    print("warnings:", *(f"{count} x {text};" for text, count in warnings.most_common(3)))


def await_first_lines(processes: list[subprocess.Popen[bytes]]) -> None:
    """Wait until each program has said that it runs."""
    for process in processes:
        if process.stdout is None or not process.stdout.readline():
            sys.exit(f"{process.args!r} ended at once; run with --keep to see its log")


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("assay", type=lambda path: str(Path(path).resolve()))
    add("--hosts", type=int, default=24_000)
    add("--keepers", type=int, default=5)
    add("--relays", type=int, help=f"by default one for {HOSTS_A_RELAY} hosts, and at least two")
    add("--keeper-cores", type=cores, default="0-7")
    add("--relay-cores", type=cores, default="8-11")
    add("--host-cores", type=cores, default="12-31")
    add("--relay-threads", type=int, default=8, help="all hosts have one address, which may use an eighth of these until they have posted")
    add("--work", type=int, default=60, help="seconds")
    add("--validation", type=int, default=40, help="seconds")
    add("--score", type=int, default=4096, help="the mean")
    add("--idle", type=int, help="play no epoch, and measure waiting hosts for so many seconds")
    add("--port", type=int, default=7400, help=f"the first; each server takes {PORTS_A_SERVER}")
    add("--keep", type=Path, help="a new folder for the logs, the history and the report")
    add("--slow", choices=(KEEPER, RELAY), default=KEEPER, help="the servers that --by slows from the seal on, to overload them")
    add("--by", type=float, default=1, help="a factor")
    add("--plain-swarms", action="store_true", help="count it as lost work that hosts which share a core begin one after another")
    add("--profile", action="store_true", help="leave each role's CPU profiles in the folder of --keep; they cost a little CPU")
    add("--patience", type=int, default=235, help="seconds after which the run is given up")
    args = parser.parse_args()
    args.relays = args.relays or max(2, -(-args.hosts // HOSTS_A_RELAY))
    args.swarms = max(len(args.host_cores), -(-args.hosts // HOSTS_A_SWARM))
    return args


def main() -> int:
    args = arguments()
    folder = args.keep.resolve() if args.keep else Path(tempfile.mkdtemp(prefix="crowd-"))
    if args.keep:
        folder.mkdir()
    os.chdir(folder)
    os.sched_setaffinity(0, args.host_cores)
    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, lambda *_: sys.exit("the run was given up"))
    signal.alarm(args.patience)
    run = None
    try:
        run = Run(args)
        run.start_servers()
        return run.idle() if args.idle else run.play()
    finally:
        if run is not None:
            run.stop()
        for data in folder.glob("net/keeper-*/data") if args.keep else [folder]:
            shutil.rmtree(data, ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main())
