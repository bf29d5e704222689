#!/usr/bin/env python3
"""Prints where a run's time went, in Markdown. FOLDER holds the --out folders of all its machines, at any depth.

usage: table.py FOLDER

Times run from the end of the work. The report's own run from the freeze of the snapshot, which comes after the closing notes.
"""
import bisect
import csv
import json
import sys
from collections.abc import Callable, Iterable, Sequence
from math import comb, prod
from pathlib import Path
from statistics import mean, median
from typing import Any

Row = dict[str, float]

SAMPLES, SPOT_SAMPLES = 128, 2  # of a claim; no vote covers the second kind
COVERS = ((7, 9), (41, 64))  # in each round, so many of so many slots cover a sample
SECRET_SAMPLES = 1 / 8  # of an average claim in a large class; two engines run them
SIGNATURE_S = 15e-6  # to check one in a batch
VOTE_S = 0.12e-6  # a hash and a miss of the cache
OPENING_S = 150e-6  # to unseal one and check its proof
MEGABYTE_S = 1e-3  # through TLS, one way
TRIPS_A_COMMIT = 3
IDLE = 0.005  # of a core
PHASES = {
    "opening_sent": "hosts send their openings", "opened": "openings are on the record", "first_sent": "hosts send their first ballots",
    "first_answered": "first votes are acknowledged", "called": "second committees are called",
    "second_answered": "second votes are acknowledged", "seen": "**a client holds the final fact**",
}
# A stage ends when 90% have passed its phase. In it, an idle core waits for this.
STAGES = {"opened": "openings", "first_answered": "first votes", "called": "the call", "second_answered": "second votes", "seen": "keepers' samples"}
REQUESTS = {"claim_ack_ms": "a claim", "opening_ack_ms": "an opening", "ack_ms": "a ballot"}


def percentile(values: Sequence[float], percent: float) -> float:
    """Take sorted values."""
    return values[min(int(len(values) * percent / 100), len(values) - 1)]


def pairs(line: str) -> Row:
    return {key: float(value) for key, _, value in (word.partition("=") for word in line.split() if "=" in word)}


def left_to_keepers(silent: float) -> float:
    """Return how many samples of a claim neither committee can cover, on average."""
    too_few = (sum(comb(slots, votes) * (1 - silent)**votes * silent**(slots - votes) for votes in range(need)) for need, slots in COVERS)
    return SPOT_SAMPLES + (SAMPLES - SPOT_SAMPLES) * prod(too_few)


def seconds(duration: str) -> float:
    return float(duration.removesuffix("ms")) / 1000


def show(head: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    for row in (head, ["---"] * len(head), *rows):
        print("|", " | ".join(row), "|")
    print()


class Run:
    def __init__(self, folder: Path) -> None:
        files = {file.name: file for file in folder.rglob("*") if file.is_file()}
        self.plan, self.report = (json.loads(files[name].read_text()) for name in ("plan.json", "report.json"))
        self.epoch: dict[str, Any] = self.report["epochs"][0]
        head, *lines = files["timeline.csv"].read_text().splitlines()
        self.marks = pairs(head)
        self.claims = [{key: float(value) for key, value in row.items() if value} for row in csv.DictReader(lines)]
        self.times = {phase: sorted(claim[phase] for claim in self.claims if phase in claim) for phase in PHASES}
        self.usage = {name.split(".")[0]: list(map(pairs, file.read_text().splitlines())) for name, file in files.items() if name.endswith(".usage.samples")}
        # A module's time on each keeper's idle machine. A built-in puzzle has none.
        checks = {name.removesuffix(".unit"): json.loads(file.read_text()) for name, file in files.items() if name.endswith(".unit")}
        self.unit_s = {name: check["unit"]["seconds"] for name, check in checks.items()}
        self.confirmed_s = {name: check["sample_seconds"] for name, check in checks.items()}
        self.units = list(self.unit_s.values()) or [0]
        self.end = percentile(self.times["seen"], 90)

    def between(self, name: str, since: float, until: float) -> Row:
        """Return how much each of a part's counters grew."""
        samples = self.usage[name]
        first, last = (samples[min(bisect.bisect(samples, self.marks["seal_at"] + at, key=lambda s: s["t"]), len(samples) - 1)] for at in (since, until))
        return {key: last[key] - first[key] for key in first}

    def running(self, role: str) -> list[str]:
        """Return the parts of a role that were not frozen, or left with no keeper."""
        return [name for name in self.usage if name.startswith(role) and self.between(name, self.end / 2, self.end)["cpu"] > self.end * IDLE]

    def cores(self, *roles: str) -> float:
        return sum(self.usage[name][0]["cores"] for role in roles for name in self.running(role))

    def shares(self, names: list[str], since: float, until: float) -> Row:
        """Split the time of some parts' cores. Sending is all that is not the programs' own code: the kernel, and any tunnels."""
        used = [self.between(name, since, until) for name in names]
        total = {key: sum(each[key] for each in used) for key in ("user", "busy", "disk", "stolen", "idle")}
        spent = {"computing": total["user"], "sending": max(total["busy"] - total["user"], 0), "disk": total["disk"], "stolen": total["stolen"], "waiting": total["idle"]}
        return {key: 100 * value / max(sum(spent.values()), 1e-9) for key, value in spent.items()}

    def show_result(self) -> None:
        honest, fake, lost = self.epoch["honest"], self.epoch["fake"], self.epoch["honest_hosts_without_claim"]
        lost += honest["failed"] + honest["rejected"] + honest["abandoned"]
        fakes, broken = fake["passed"] + fake["upheld"], len(self.report["violations"])
        validators = self.epoch["validator_samples"] / len(self.claims) * median(self.units) if self.plan["shortcut"] else 0
        p99 = percentile(self.times["seen"], 99)
        number = "none" if lost or fakes or broken else f"**{p99 + validators:.1f} s**"
        sealed = sum(claim["score"] for claim in self.claims) / sum(claim["speed"] for claim in self.claims)
        show(["result", ""], [
            ("the number", f"{number}: a p99 of {p99:.1f} s, and {validators:.1f} s for the samples that hosts skipped"),
            ("the limit", self.limit(validators)),
            ("checks", f"{broken} promises broken, {lost} honest claims lost, {fakes} of {fake['claims']} false ones accepted"),
            ("pay lost", f"{100 * self.epoch['honest_pay_lost']:.2f}%, and {100 * self.epoch['honest_pay_lost_worst']:.1f}% by the worst host."
                         f" Claims hold {100 * sealed:.2f}% of the whole phase's work"),
            ("a unit on keepers' idle machines", f"{1000 * min(self.units):.2f} to {1000 * max(self.units):.2f} ms, median {1000 * median(self.units):.2f}"),
            ("a claim took", f"{self.epoch['keeper_samples'] / len(self.claims):.1f} of keepers' samples, {self.epoch['ballots'] / len(self.claims):.1f} ballots"
                             f" and {self.report['connections_per_host']:.1f} dials"),
        ])

    def limit(self, validators: float) -> str:
        """The seal, then the longer of keepers' work and the farthest host's trips, then the validators' time that the number adds."""
        keepers, live, network = len(self.plan["keepers"]), self.running("keeper"), self.plan["scenario"]["network"]
        rounds, claims, cores = 2 if self.times["called"] else 1, len(self.claims), self.cores("keeper")
        commit, trip = TRIPS_A_COMMIT * seconds(network["keeper_delay"]), 2 * seconds(network["host_delay"])
        # Each keeper checks every note. Then come the commits of the notes, the freeze and the seed.
        seal = len(live) * claims * SIGNATURE_S / cores + 3 * commit
        silent = sum(group.get("weight_share", 0) for group in self.plan["scenario"].get("group", []) if group["behaviour"] == "silent")
        # Two keepers stand in for each that is lost.
        ruled = left_to_keepers(silent) * (2 * keepers - len(live)) / keepers
        unit, confirmed = (mean(times.get(name, 0) for name in live) for times in (self.unit_s, self.confirmed_s))
        samples = claims * (ruled * unit + SECRET_SAMPLES * confirmed) / self.cores("keeper", "checker")
        # Each keeper checks every ballot and vote, and moves its bytes. One unseals each opening.
        moved = sum(used["received"] + used["sent"] for used in (self.between(name, 0, self.end) for name in live))
        posts = (len(live) * (claims * rounds * SIGNATURE_S + self.epoch["fates"]["counted"] * VOTE_S) + claims * OPENING_S + moved * MEGABYTE_S) / cores
        # For each round there are the news, the briefs and the ballot.
        trips = rounds * (2 * trip + commit) + (rounds - 1) * commit
        return (f"{seal + max(samples + posts, trips) + validators:.1f} s: {seal:.1f} for the seal, {samples:.1f} for keepers' samples and {posts:.1f} for posts"
                f" on {self.cores('keeper', 'checker'):.0f} cores, beside {trips:.1f} of trips, and {validators:.1f} for validators")

    def show_phases(self) -> None:
        rows = [["the snapshot is frozen; the seed", "", f"{self.marks['sealed']:.1f}; {self.marks['seed']:.1f}", "", "", ""]]
        for phase, title in PHASES.items():
            if times := self.times[phase]:
                rows.append([title, f"{len(times):,}", *(f"{percentile(times, percent):.1f}" for percent in (50, 90, 99, 100))])
        show(["phase, s", "hosts", "half", "90%", "99%", "last"], rows)

    def show_requests(self) -> None:
        show(["request, s", "typical", "slowest 1%", "slowest"],
             [(title, *(f"{self.epoch[key][at] / 1000:.2f}" for at in ("p50", "p99", "max"))) for key, title in REQUESTS.items()])

    def show_shares(self) -> None:
        roles = [role for role in ("keeper", "checker", "relay", "hosts") if self.running(role)]
        stages, since = [("notes and the seed", 0.0, self.marks["seed"])], self.marks["seed"]
        for phase, awaited in STAGES.items():
            until = min(percentile(self.times[phase], 90), self.end) if self.times[phase] else 0
            if until > since + 1:
                stages.append((awaited, since, until))
                since = until
        stages.append(("**all, up to the 90%**", 0, self.end))
        print("Percent of each role's cores that was computing / sending / on disk / stolen by other tenants / waiting:\n")
        show(["waiting for", "s", *(f"{role.removesuffix('s')}s, {self.cores(role):.0f} cores" for role in roles), "MB/s into a keeper"], [
            (title, f"{since:.1f} to {until:.1f}",
             *(" / ".join(f"{share:.0f}" for share in self.shares(self.running(role), since, until).values()) for role in roles),
             f"{mean(self.between(name, since, until)['received'] for name in self.running('keeper')) / (until - since):.0f}")
            for title, since, until in stages
        ])

    def show_tail(self) -> None:
        """Compare the last claims with all, in each thing that could have made them last."""
        swarms = len(self.plan["script"]["swarms"])
        stolen = [self.shares([f"hosts-{1 + swarm % len(self.plan['hosts'])}"], 0, self.end)["stolen"] for swarm in range(swarms)]
        causes: dict[str, Callable[[Row], float]] = {
            "opened at, s": lambda c: c.get("opened", 0), "one way to its relay, ms": lambda c: c["delay_ms"],
            "its machine's stolen time, %": lambda c: stolen[int(c["host"]) % swarms], "first votes": lambda c: c["votes"],
            "called, %": lambda c: 100 * ("called" in c), "keepers' rulings": lambda c: c["rulings"],
            "place in the list, %": lambda c: 100 * c["place"] / len(self.claims),
            "from its fact to the client, s": lambda c: c["seen"] - c["final"],
        }
        last = sorted(self.claims, key=lambda claim: -claim["seen"])
        groups = [last[:len(last) // part] for part in (1, 10, 100)]
        show(["mean of the claims", "all", "last 10%", "last 1%"], [(title, *(f"{mean(map(of, group)):.1f}" for group in groups)) for title, of in causes.items()])
        keepers = sorted(self.running("keeper"))
        tails = [self.shares([name], self.end, self.times["seen"][-1]) for name in keepers]
        show(["percent of its cores", *keepers], [
            ("stolen, up to the 90%", *(f"{self.shares([name], 0, self.end)['stolen']:.0f}" for name in keepers)),
            ("waiting, in the tail", *(f"{tail['waiting']:.0f}" for tail in tails)),
        ])


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    run = Run(Path(sys.argv[1]))
    for part in (run.show_result, run.show_phases, run.show_requests, run.show_shares, run.show_tail):
        part()
