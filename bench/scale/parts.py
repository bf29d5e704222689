"""The parts that a machine can play: keeper, relay, hosts and observer.

The observer's drop folder orders them. Each part leaves NAME.ready there, waits
for the mark "observed", and then leaves its files and last of all NAME.json.
"""
import argparse
import functools
import json
import os
import shlex
import shutil
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import drop
from measure import Sample, get, keeper_state, stolen, usage

Process = subprocess.Popen[bytes]

PORTS_A_SERVER = 4  # the API, the peers, the profiler and a spare
PROFILER_PORT = 2
PROFILE_SECONDS = 10
SEALED = 4  # PHASE_SEALED in the schema
SAMPLE_PAUSE = 0.5
# What the processes of a machine may use between them.
MEMORY_MIB = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") * 3 // 4 >> 20


class Machine:
    def __init__(self, plan: dict[str, Any], args: argparse.Namespace):
        self.plan, self.script, self.args = plan, plan["script"], args
        self.give_up_at = time.time() + args.patience
        self.processes: list[Process] = []
        self.stopped = False
        self.exit_code = 0
        self.stolen_before = stolen()
        self.names = [f"{kind}-{i + 1}" for kind in ("keeper", "relay") for i in range(len(plan[kind + "s"]))]
        self.names += [f"hosts-{i + 1}" for i in range(len(plan["hosts"]))]
        places = [place.split(":")[0] for place in plan["keepers"] + plan["relays"] + plan["hosts"]]
        if unknown := set(args.kill) - {"leader", "relay", *(name for name in self.names if not name.startswith("hosts"))}:
            raise SystemExit(f"--kill: the plan has no {', '.join(sorted(unknown))}")
        self.mine = [name for name, place in zip(self.names, places) if place == args.me]

    def parts(self) -> list[Callable[[], None]]:
        kinds = {"keeper": self.keeper, "relay": self.relay, "hosts": self.hosts}
        parts: list[Callable[[], None]] = []
        for name in self.mine:
            kind, number = name.split("-")
            parts.append(functools.partial(kinds[kind], name, int(number) - 1))
        if self.plan["observer"].split(":")[0] == self.args.me:
            parts.append(self.observer)
        return parts

    def stop(self) -> None:
        self.stopped = True
        for process in self.processes:
            process.kill()
            process.wait()

    def start(self, name: str, line: str, sharers: int = 1, cores: list[int] | None = None) -> Process:
        """Start one of several like processes, on its own cores or with twice its share of all."""
        env, words = dict(os.environ), shlex.split(line)
        if sharers > 1:
            env["GOMEMLIMIT"] = f"{MEMORY_MIB // sharers}MiB"
        if cores:
            words = ["taskset", "-c", ",".join(map(str, cores)), *words]
        elif sharers > 1:
            env["GOMAXPROCS"] = str(max(2, 2 * len(os.sched_getaffinity(0)) // sharers))
        with open(self.args.out / f"{name}.log", "ab") as log:
            process = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=log, env=env)
        self.processes.append(process)
        return process

    def wait_for(self, what: str, done: Callable[[], object], pause: float = 1) -> None:
        while not done():
            if self.stopped or time.time() > self.give_up_at:
                raise TimeoutError(f"gave up waiting for {what}")
            time.sleep(pause)

    def marked(self, name: str) -> bool:
        return drop.has(self.plan["observer"], name)

    def send(self, path: Path) -> None:
        self.wait_for(f"the observer to take {path.name}", lambda: drop.put(self.plan["observer"], path))

    def tell(self, name: str, figures: Sample | None = None) -> None:
        Path(name).write_text(json.dumps({**(figures or {}), "stolen": (stolen() - self.stolen_before) / len(self.mine)}))
        self.send(Path(name))

    def keeper(self, name: str, index: int) -> None:
        address = self.plan["keepers"][index]
        profiler = profiler_of(address)
        line = f"{self.script['keepers'][index]} --pprof {profiler}"
        if cores := self.plan["keeper_cores"]:
            line = f"taskset -c 0-{cores - 1} {line}"
        process = self.start(name, line, len(self.mine))
        self.wait_for(name, lambda: get(f"https://{address}/readyz"))
        self.tell(f"{name}.ready")
        samples: list[Sample] = []
        figures: Sample = {}

        def sample() -> bool:
            nonlocal process
            state = keeper_state(address)
            if "sealed_at" not in figures and is_sealed(state):
                figures["sealed_at"] = time.time()
                self.save_profile(profiler, f"profile?seconds={PROFILE_SECONDS}", f"{name}.cpu.prof")
                led = bool(samples) and samples[-1].get("leader") == index + 1
                if name in self.args.kill or led and "leader" in self.args.kill:
                    process = self.kill_and_restart(name, line, process)
                    figures["restart_s"] = self.time_to_serve(address)
            if state.get("heap", 0) > 1.1 * figures.get("heap", 0):
                figures["heap"] = state["heap"]
                self.save_profile(profiler, "heap", f"{name}.heap.prof")
            samples.append({"t": time.time(), **usage(process.pid), **state})
            return self.marked("observed")

        try:
            self.wait_for("the end of the run", sample, SAMPLE_PAUSE)
        finally:
            self.save_samples(name, samples, figures.get("sealed_at", time.time()))
        self.send(self.args.out / f"{name}.log")
        self.tell(f"{name}.json", {**figures, **samples[-1]})

    def save_samples(self, name: str, samples: list[Sample], sealed_at: float) -> None:
        with open(self.args.out / f"{name}.samples", "w") as file:
            for sample in samples:
                print(*(f"{key}={value:.1f}".removesuffix(".0") for key, value in {**sample, "t": sample["t"] - sealed_at}.items()), file=file)

    def save_profile(self, profiler: str, page: str, name: str) -> None:
        def save() -> None:
            (self.args.out / name).write_bytes(get(f"http://{profiler}/debug/pprof/{page}", 6 * PROFILE_SECONDS))

        if self.args.profile:
            threading.Thread(target=save).start()

    def kill_and_restart(self, name: str, line: str, process: Process) -> Process:
        time.sleep(self.args.kill_after)
        process.kill()
        process.wait()
        print(f"killed {name}", flush=True)
        time.sleep(self.args.down)
        return self.start(name, line, len(self.mine))

    def time_to_serve(self, address: str) -> float:
        began = time.time()
        self.wait_for(address, lambda: get(f"https://{address}/readyz"), 0.05)
        return time.time() - began

    def await_seal(self) -> None:
        self.wait_for("the seal", lambda: any(is_sealed(keeper_state(keeper)) for keeper in self.plan["keepers"]), SAMPLE_PAUSE / 2)

    def relay(self, name: str, index: int) -> None:
        self.wait_for("the keepers", lambda: self.marked("keeper-1.ready"))
        profiler = profiler_of(self.plan["relays"][index])
        line = f"{self.script['relays'][index]} --pprof {profiler} --memory {MEMORY_MIB // len(self.mine)}MiB"
        process = self.start(name, line, len(self.mine))
        await_ready(name, process)
        self.tell(f"{name}.ready")
        dies = name in self.args.kill or index == 0 and "relay" in self.args.kill
        if dies or index == 0 and self.args.profile:
            self.await_seal()
        if index == 0:
            self.save_profile(profiler, f"profile?seconds={PROFILE_SECONDS}", f"{name}.cpu.prof")
        if dies:
            process = self.kill_and_restart(name, line, process)
        self.wait_for("the end of the run", lambda: self.marked("observed"))
        self.tell(f"{name}.json", usage(process.pid))

    def hosts(self, name: str, index: int) -> None:
        """Run this machine's share of the host processes. If it has the cores to itself, and enough, each gets its own."""
        self.wait_for("the keepers and relays", lambda: self.marked("serving"))
        lines, cores = self.script["swarms"][index::len(self.plan["hosts"])], sorted(os.sched_getaffinity(0))
        each = len(cores) // len(lines) if self.mine == [name] else 0
        history = Path(f"{name}.history")
        profiler = f"127.0.0.1:{int(self.plan['observer'].split(':')[1]) - 1}"
        profiled = index == 0 and self.args.profile
        if profiled:
            lines[0] += f" --pprof {profiler}"
        swarms = [
            self.start(name, f"{line} --history {history}", len(lines), cores[i * each:(i + 1) * each]) for i, line in enumerate(lines)
        ]
        for swarm in swarms:
            await_ready(name, swarm)
        self.tell(f"{name}.ready")
        if profiled:
            self.await_seal()
            self.save_profile(profiler, f"profile?seconds={PROFILE_SECONDS}", f"{name}.cpu.prof")
        self.wait_for("the end of the run", lambda: self.marked("observed"))
        used = [usage(swarm.pid) for swarm in swarms]
        for swarm in swarms:
            swarm.terminate()
        for swarm in swarms:
            swarm.wait()
        for file in history.iterdir():
            self.send(file)
        self.tell(f"{name}.json", {"cpu": sum(u.get("cpu", 0) for u in used), "peak": sum(u.get("peak", 0) for u in used), "crashed": used.count({})})

    def observer(self) -> None:
        drop.serve(self.plan["observer"])
        self.await_all("ready", [name for name in self.names if not name.startswith("hosts")])
        (drop.FOLDER / "serving").touch()
        self.await_all("ready", self.names)
        observer = self.start("observer", self.script["observer"])
        await_ready("the observer", observer)
        subprocess.run(shlex.split(self.script["release"]), check=True)
        self.wait_for("the observer", lambda: observer.poll() is not None)
        (drop.FOLDER / "observed").touch()
        self.await_all("json", self.names)
        for file in Path("net/history").iterdir():
            shutil.move(file, drop.FOLDER)
        began = time.time()
        checked = subprocess.run(["./assay", "check", str(drop.FOLDER), "--json"], stdout=subprocess.PIPE)
        (self.args.out / "report.json").write_bytes(checked.stdout)
        self.exit_code = checked.returncode
        summary = summarize(json.loads(checked.stdout), {name: json.loads((drop.FOLDER / f"{name}.json").read_text()) for name in self.names})
        summary += f"checked in {time.time() - began:.1f} s\n"
        (self.args.out / "summary.txt").write_text(summary)
        print(summary, end="")

    def await_all(self, suffix: str, names: list[str]) -> None:
        for name in names:
            path = drop.FOLDER / f"{name}.{suffix}"
            self.wait_for(path.name, lambda: path.exists() and path.stat().st_size, 0.1)


def profiler_of(address: str) -> str:
    return f"127.0.0.1:{int(address.split(':')[1]) + PROFILER_PORT}"


def is_sealed(state: Sample) -> bool:
    return state.get("phase", 0) >= SEALED or state.get("epoch", 0) > 1


def await_ready(name: str, process: Process) -> None:
    if not process.stdout or not process.stdout.readline():
        raise RuntimeError(f"{name} ended before it was ready; see its log")


def summarize(report: dict[str, Any], parts: dict[str, Sample]) -> str:
    lines = [f"violations={len(report['violations'])} {report['violations'][:3]} connections_per_host={report['connections_per_host']}"]
    figures = ("honest_final_s", "honest_verdict_s", "honest_opened_s", "seed_s", "ballot_sent_s", "settled_s", "clock_offset_ms", "ballots", "ack_ms",
               "validator_samples", "keeper_samples", "keeper_sample_share", "keeper_cpu_ms_per_host", "honest_hosts_without_claim",
               "honest_pay_lost", "honest_pay_lost_by")
    for epoch in report["epochs"]:
        lines.append(" ".join(f"{key}={count}" for key, count in epoch["honest"].items() if count))
        lines += [f"{key}={epoch[key]}" for key in figures if key in epoch]
    for kind in ("keeper", "relay", "hosts"):
        own = [used for name, used in parts.items() if name.startswith(kind)]
        for key in ("cpu", "stolen", "peak", "written", "refused", "term", "restart_s", "crashed"):
            if values := [used[key] for used in own if used.get(key)]:
                lines.append(f"{kind} {key}: sum={sum(values):.1f} max={max(values):.1f}")
    return "\n".join(lines) + "\n"
