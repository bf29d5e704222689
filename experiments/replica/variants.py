#!/usr/bin/env python3
"""Measures the designs of the replicated log that lost, beside the one kept.

Each is a few replacements in the source, laid over it with `go test -overlay`.
Run it from the repository's root: experiments/replica/variants.py [GROUP...]
"""
import json
import os
import subprocess
import sys
import tempfile

# A file under internal/, a text in it, and what replaces that text.
Edit = tuple[str, str, str]

TRUST = ("replica/node.go", "n.self.standing = restarted", "n.self.standing = vouched")
NO_STAGGER = ("replica/election.go", "ticks += staggerTicks", "ticks += 0")
RANDOM = ("replica/election.go", "n.election.jitter = 0", "n.election.jitter = n.rand.Int64N(electionTicks)")
NO_WINDOW = ("replica/stamp.go", "minWindowBytes = 4 << 20", "minWindowBytes = 1 << 30")
REPEATS = ("replica/node.go", "case n.isUnderWay(p):", "")
WHOLE = ("replica/link.go", "m.GetEntries(), to.wantsWhole)", "m.GetEntries(), ^keeperSet(0))")
LEADER_ONLY = ("replica/copies.go", "(n.live(l) || l.id == n.leader)", "l.id == n.leader")
PROPOSER_ONLY = ("replica/link.go", "m.GetEntries(), to.wantsWhole)", "m.GetEntries(), ^setOf(to.id))")
# Five keepers, no lost disk and no operator, so that trusting every disk is safe.
DOWNTIME = [
    ("sim/faults.go", "if k.damage == intact && w.damaged() >=", "if true || w.damaged() >="),
    ("sim/faults.go", "w.vouch(p)", "_ = p"),
    ("sim/charter.go", "1, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 5, 5, 7", "5"),
    ("sim/operator.go", "if o.changed ||", "if true ||"),
    ("sim/sim_test.go", "if t.Failed() || *schedules < 100 {", "if true {"),
    ("sim/auditor.go", "a.checkStamp(entry)", """a.checkStamp(entry)
        if gap := e.Stamp - a.entries[a.ledger.Index()].Stamp; a.ledger.Index() > 0 && gap > 500 {
            a.w.counts["ms down"] += int(gap)
        }"""),
]

GROUPS: dict[str, tuple[str, dict[str, list[Edit]]]] = {
    "burst": ("./internal/consensus/replica -run NONE -bench Burst -benchtime 2x -count 5", {
        "kept": [],
        "an fsync a write": [("replica/storage.go", "err := w.store(log);", "err := errors.Join(w.store(log), log.Sync());")],
        "a message a proposal": [("replica/runner.go", "size < maxMessageBytes;", "count < 1;")],
        "one append in flight": [("replica/node.go", "maxInflightCount  = 1024", "maxInflightCount = 1")],
        "4 MiB in flight": [("replica/node.go", "maxInflightBytes  = 32 << 20", "maxInflightBytes = 4 << 20")],
    }),
    "links": ("./internal/consensus/replica -run NONE -bench Links -benchtime 1x", {
        "kept": [],
        "no window": [NO_WINDOW],
        "one backlog for large proposals": [("replica/copies.go", "&n.intake.copied", "&n.intake.own")],
        "no check for repeats": [REPEATS],
        "every entry whole": [WHOLE, LEADER_ONLY],
        "a name for the proposer only": [PROPOSER_ONLY, LEADER_ONLY],
    }),
    "outage": ("./internal/consensus/replica -run NONE -bench Outage -benchtime 200x", {
        "kept": [],
        "trust every disk": [TRUST],
        "random timeouts": [NO_STAGGER, RANDOM],
        "equal timeouts": [NO_STAGGER],
    }),
    "downtime": ("./internal/lab/sim -run Schedules -v -schedules 1000", {
        "kept": DOWNTIME,
        "trust every disk": DOWNTIME + [TRUST],
    }),
}


def measure(arguments: str, edits: list[Edit]) -> None:
    with tempfile.TemporaryDirectory() as folder:
        replace: dict[str, str] = {}
        for name, old, new in edits:
            path = os.path.abspath(os.path.join("internal", name))
            with open(replace.get(path, path)) as file:
                source = file.read()
            if source.count(old) != 1:
                sys.exit(f"{name} must hold {old!r} once")
            replace[path] = os.path.join(folder, name.replace("/", "-"))
            with open(replace[path], "w") as file:
                file.write(source.replace(old, new))
        overlay = os.path.join(folder, "overlay.json")
        with open(overlay, "w") as file:
            json.dump({"Replace": replace}, file)
        subprocess.run(["go", "test", "-overlay", overlay, "-vet", "off", *arguments.split()], check=True)


for group in sys.argv[1:] or GROUPS:
    arguments, variants = GROUPS[group]
    for variant, edits in variants.items():
        print(f"== {group}: {variant}", flush=True)
        measure(arguments, edits)
