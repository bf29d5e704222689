"""Samples the CPU time and memory of a run's processes, by role."""
import bisect
import os
import threading
import time
from pathlib import Path
from typing import NamedTuple

KEEPER, RELAY, SWARM = ROLES = ("keeper", "relay", "swarm")
SAMPLE_EVERY_S = 0.1
# These are places in /proc/PID/stat.
USER_TICKS, SYSTEM_TICKS, RESIDENT_PAGES = 13, 14, 23


class Usage(NamedTuple):
    cpu_s: float
    resident_bytes: int


def usage_of(pids: list[int]) -> Usage:
    ticks = pages = 0
    for pid in pids:
        try:
            stat = Path(f"/proc/{pid}/stat").read_text().split()
        except OSError:
            continue
        ticks += int(stat[USER_TICKS]) + int(stat[SYSTEM_TICKS])
        pages += int(stat[RESIDENT_PAGES])
    return Usage(ticks / os.sysconf("SC_CLK_TCK"), pages * os.sysconf("SC_PAGE_SIZE"))


class Sampler:
    """Runs in the background from its making until stop."""

    def __init__(self, cores: dict[str, int]) -> None:
        self.cores = cores
        self.pids: dict[str, list[int]] = {role: [] for role in ROLES}
        self.samples: list[tuple[float, dict[str, Usage]]] = []
        self.stopped = threading.Event()
        self.sample()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def watch(self, role: str, pids: list[int]) -> None:
        self.pids[role] = pids

    def sample(self) -> None:
        self.samples.append((time.time(), {role: usage_of(self.pids[role]) for role in ROLES}))

    def run(self) -> None:
        while not self.stopped.wait(SAMPLE_EVERY_S):
            self.sample()
        self.sample()

    def stop(self) -> None:
        self.stopped.set()
        self.thread.join()

    def cpu_s(self, role: str, since: float, until: float) -> float:
        return self.cpu_at(role, until) - self.cpu_at(role, since)

    def cpu_at(self, role: str, at: float) -> float:
        """Return a role's CPU seconds up to a time, between the two samples nearest to it."""
        after = min(max(bisect.bisect(self.samples, at, key=lambda sample: sample[0]), 1), len(self.samples) - 1)
        (began, first), (ended, last) = self.samples[after - 1], self.samples[after]
        share = min(max((at - began) / (ended - began), 0), 1)
        return first[role].cpu_s + share * (last[role].cpu_s - first[role].cpu_s)

    def busy(self, role: str, since: float, until: float) -> float:
        """Return the share of a role's cores that it has used."""
        return self.cpu_s(role, since, until) / (until - since) / self.cores[role]

    def peak_mb(self, role: str) -> float:
        return max(sample[role].resident_bytes for _, sample in self.samples) / 1e6
