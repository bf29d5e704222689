#!/usr/bin/env python3
"""Plays a day with half the weight silent, on which each keeper has one core, and eight more for its checkers. Linux only.

It takes play.py's flags too, and runs as that does. Keepers and checkers pay the module's whole cost.
Checkers stand for separate machines, but a core here is slower while its neighbours are busy. So those that no checker has,
and one more, run the module with no network. That also gives the roofline, in the same seconds.
The rates are of the time in which the record got the middle four fifths of its samples. See journal/checkers.md.
"""
import argparse
import os
import pathlib
import signal
import subprocess
import sys
import threading
import time
from typing import NamedTuple

sys.dont_write_bytecode = True
import play  # noqa: E402

DEFAULTS = ["--keepers", "3", "--lost", "0", "--silent", "0.5", "--window", "20"]
SIGNALS = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP}
UNITS_A_BYTE = 64
# Half of the checkers are struck once the record has so many samples for each claim, which is a third of all.
SAMPLES_AT_THE_PEAK = 40


class Progress(NamedTuple):
    """The samples that the record has, those that checkers and one bare core have run, and the seconds of CPU of keepers and of checkers."""
    at: float
    recorded: float
    by_checkers: float
    by_a_bare_core: float
    keepers_cpu: float
    checkers_cpu: float


class DayWithCheckers(play.Day):
    def __init__(self, o: argparse.Namespace, folder: pathlib.Path, built: pathlib.Path, started: list[play.Process]) -> None:
        super().__init__(o, folder, built, started)
        used = o.keepers * (1 + o.checkers * o.checker_cores)
        last = max(used, o.keepers * (1 + o.busy_cores)) + 1
        self.checker_cores, self.bare_cores, self.host_cores = self.cores[o.keepers:used], self.cores[used:last], self.cores[last:]
        if not self.host_cores:
            sys.exit(f"this needs over {last} cores")
        self.checkers: list[play.Process] = []
        self.progress: list[Progress] = []

    def start_keepers(self) -> list[play.Process]:
        program = str(self.built / "assay")
        for k, command in enumerate(self.commands("keeper")):
            key = str(self.folder / f"{k + 1}.checker")
            own = [word for flag in ("--network", "--keys") for word in (flag, command[command.index(flag) + 1])]
            subprocess.run([program, "checkers", "add", "bench", "--out", key] + own, check=True, stdout=subprocess.DEVNULL)
            self.checkers += [self.start(f"checker-{k + 1}-{i + 1}", [program, "checker", "--key", key], self.o.checker_cores) for i in range(self.o.checkers)]
        keepers = super().start_keepers()
        for i, process in enumerate(self.checkers):
            play.pin(process, self.checker_cores[i * self.o.checker_cores:][:self.o.checker_cores])
        self.await_trials()
        self.start_bare_cores()
        threading.Thread(target=self.watch, args=(keepers,), daemon=True).start()
        return keepers

    def start_bare_cores(self) -> None:
        bare = self.built / "bare"
        if not bare.exists():
            subprocess.run(["go", "build", "-o", bare, "./bench/bad-day/bare"], check=True)
        for core in self.bare_cores:
            self.start(f"bare-{core}", ["taskset", "-c", str(core), str(bare), str(self.built / "module.wasm"), str(self.o.cost)], 1)

    def await_trials(self) -> None:
        before = -1.0
        while (now := play.cpu_s(self.checkers)) - before > 0.25:
            before = now
            time.sleep(1)

    def watch(self, keepers: list[play.Process]) -> None:
        victims = self.checkers[::2] if self.o.strike else []
        while len(self.finals) < self.o.hosts:
            pages = [self.metrics(k) for k in range(self.o.keepers)]
            recorded = pages[-1].get('epoch_counts{of="keeper_samples"}', 0)
            by_checkers = sum(page["checker_samples_total"] for page in pages)
            bare = UNITS_A_BYTE * sum(log.stat().st_size for log in self.folder.glob("bare-*.log")) / len(self.bare_cores)
            self.progress.append(Progress(time.monotonic(), recorded, by_checkers, bare, play.cpu_s(keepers), play.cpu_s(self.checkers)))
            while victims and recorded >= SAMPLES_AT_THE_PEAK * self.o.hosts:
                victims.pop().send_signal(SIGNALS[self.o.strike])
            time.sleep(0.25)

    def report(self, seed: float, used: list[play.Use]) -> int:
        code, most = super().report(seed, used), max(p.recorded for p in self.progress)
        first, last = (next(p for p in self.progress if p.recorded >= share * most) for share in (0.1, 0.9))
        recorded, by_checkers, bare, keepers_busy, checkers_busy = ((b - a) / (last.at - first.at) for a, b in zip(first[1:], last[1:]))
        print(f"a second: recorded={recorded:.0f} by_checkers={by_checkers:.0f} checkers_roofline={len(self.checker_cores) * bare:.0f}",
              f"busy: keepers={keepers_busy / self.o.keepers:.2f} checkers={checkers_busy / max(len(self.checker_cores), 1):.2f}")
        return code


if __name__ == "__main__":
    parser = play.parser()
    parser.description = __doc__
    parser.add_argument("--checkers", type=int, default=8, help="of each keeper")
    parser.add_argument("--checker-cores", type=int, default=1, help="of each checker")
    parser.add_argument("--busy-cores", type=int, default=8, help="for each keeper, beside its own; 0 on a small machine")
    parser.add_argument("--strike", choices=SIGNALS, help="what is done to half of them at the peak")
    sys.exit(play.main(parser.parse_args(DEFAULTS + sys.argv[1:]), DayWithCheckers))
