#!/usr/bin/env python3
"""Builds the programs of bench/scale/target.toml into bin/shortcut. Run it from the top of the checkout. It needs go, clang and lld.

Keepers get the checkout's own program. Hosts get the shortcut, and run a module's units in batches, as they
do a built-in puzzle's. Their timers and locks cost 10 µs a sample: nothing beside a real unit, but 20 s when 500 hosts share a core.
"""
import shutil
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import programs  # noqa: E402

FOLDER = Path("bin/shortcut").resolve()
IN_BATCHES = [
    ("internal/host/check.go", "if r.onModule() {", "if false {"),
    ("internal/host/round.go", "r.stepSamples = 1", "r.stepSamples = maxStepSamples"),
    ("internal/host/crew.go", "chunk := width * max(chunkHashes/width/puzzle.Effort(c.puzzle), 1)", "chunk := width * 256"),
    ("internal/host/pool.go", "return int(min(max(units/batchUnits(effort), 1), uint64(p.Cores())))", "return 1"),
    ("vote/check.go", "if _, mayHaveNoResult := c.puzzle.(puzzle.Batcher); !mayHaveNoResult {", "if true {"),
]

shutil.rmtree(FOLDER, ignore_errors=True)
FOLDER.parent.mkdir(exist_ok=True)
programs.build(FOLDER, IN_BATCHES)
