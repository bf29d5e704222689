#!/usr/bin/env python3
"""Plays a day with half the weight silent, on which each keeper has one core, and some checkers of one core each. Linux only.

It takes play.py's flags too, and runs as that does. Keepers and checkers pay the module's whole cost.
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
# A claim has 128 samples. Two are bonded, and so run in two engines.
BONDED_SHARE = 2 / 128
# Half of the checkers are struck once the record has so many samples for each claim, which is a third of all.
SAMPLES_AT_THE_PEAK = 40


class Progress(NamedTuple):
    """The samples that the record has, those that checkers have run, and the seconds of CPU of keepers and of checkers."""
    at: float
    recorded: float
    by_checkers: float
    keepers_cpu: float
    checkers_cpu: float


class DayWithCheckers(play.Day):
    def __init__(self, o: argparse.Namespace, folder: pathlib.Path, built: pathlib.Path, started: list[play.Process]) -> None:
        super().__init__(o, folder, built, started)
        last = o.keepers * (1 + o.checkers)
        self.checker_cores, self.host_cores = self.cores[o.keepers:last], self.cores[last:]
        if not self.host_cores:
            sys.exit(f"this needs over {last} cores")
        self.checkers: list[play.Process] = []
        self.progress: list[Progress] = []

    def start_keepers(self) -> list[play.Process]:
        program = str(self.built / "assay")
        self.bare_s = self.time_bare_units()
        for k, command in enumerate(self.commands("keeper")):
            key = str(self.folder / f"{k + 1}.checker")
            own = [word for flag in ("--network", "--keys") for word in (flag, command[command.index(flag) + 1])]
            subprocess.run([program, "checkers", "add", "bench", "--out", key] + own, check=True, stdout=subprocess.DEVNULL)
            self.checkers += [self.start(f"checker-{k + 1}-{i + 1}", [program, "checker", "--key", key], 1) for i in range(self.o.checkers)]
        keepers = super().start_keepers()
        for process, core in zip(self.checkers, self.checker_cores):
            play.pin(process, {core})
        self.await_trials()
        threading.Thread(target=self.watch, args=(keepers,), daemon=True).start()
        return keepers

    def time_bare_units(self) -> float:
        """Returns the mean time of a sample with no network, while as many cores are busy as in the run."""
        bare, cores = self.built / "bare", self.cores[:len(self.cores) - len(self.host_cores)]
        if not bare.exists():
            subprocess.run(["go", "build", "-o", bare, "./bench/bad-day/bare"], check=True)
        command = ["taskset", "-c", ",".join(map(str, cores)), str(bare), str(self.built / "module.wasm"), str(self.o.cost)]
        alone, in_two = map(float, subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout.split())
        print(f"bare: unit_ms={1000 * alone:.3f} in_two_engines_ms={1000 * in_two:.2f}")
        return alone + (in_two - alone) * BONDED_SHARE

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
            self.progress.append(Progress(time.monotonic(), recorded, by_checkers, play.cpu_s(keepers), play.cpu_s(self.checkers)))
            while victims and recorded >= SAMPLES_AT_THE_PEAK * self.o.hosts:
                victims.pop().send_signal(SIGNALS[self.o.strike])
            time.sleep(0.25)

    def report(self, seed: float, used: list[play.Use]) -> int:
        code, most = super().report(seed, used), max(p.recorded for p in self.progress)
        first, last = (next(p for p in self.progress if p.recorded >= share * most) for share in (0.1, 0.9))
        recorded, by_checkers, keepers_busy, checkers_busy = ((b - a) / (last.at - first.at) for a, b in zip(first[1:], last[1:]))
        print(f"a second: recorded={recorded:.0f} by_checkers={by_checkers:.0f} checkers_roofline={len(self.checkers) / self.bare_s:.0f}",
              f"busy: keepers={keepers_busy / self.o.keepers:.2f} checkers={checkers_busy / max(len(self.checkers), 1):.2f}")
        return code


if __name__ == "__main__":
    parser = play.parser()
    parser.description = __doc__
    parser.add_argument("--checkers", type=int, default=8, help="of each keeper")
    parser.add_argument("--strike", choices=SIGNALS, help="what is done to half of them at the peak")
    sys.exit(play.main(parser.parse_args(DEFAULTS + sys.argv[1:]), DayWithCheckers))
