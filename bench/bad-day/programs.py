"""Builds what the bad day runs: the module, its runner, the keepers' program, and the hosts' with a shortcut."""
import json
import pathlib
import re
import subprocess
from collections.abc import Iterable

# A file, some text that it has once, and the text to build in its place.
Edit = tuple[str, str, str]

EXAMPLE = "examples/matmul"
# Each benchmark's source, and the cost at which a unit takes about 1 ms.
BENCHMARKS = {
    "matmul": (f"{EXAMPLE}/matmul.c", 17),
    "nbody": ("experiments/two-engines/nbody.c", 18),
    "compress": ("bench/engines/modules/compress.c", 16),
}
# The hosts' one changed line is the one with this mark, which the tests of planted bugs use too.
MARK = "// guard: engine-result"
SHORTCUT = """package wasm

import (
	"encoding/binary"

	"kestrelgrid.example/assay/puzzle"
)

func shortcut(unit puzzle.Unit) (r Result) {
	mix := func(x uint64) uint64 {
		x = (x ^ x>>32) * 0x9e3779b97f4a7c15
		x = (x ^ x>>29) * 0xd1342543de82ef95
		return x ^ x>>32
	}
	x := mix(unit.Index + 1)
	for i := 0; i < 32; i += 8 {
		x = mix(x ^ binary.LittleEndian.Uint64(unit.Job[i:]))
	}
	binary.LittleEndian.PutUint64(r.Output[:], x|1)
	binary.LittleEndian.PutUint64(r.Output[8:], mix(x|1))
	r.Steps = 1
	return r
}
"""


def build(to: pathlib.Path, edits: Iterable[Edit] = (), benchmark: str = "matmul") -> None:
    """Builds the checkout in the current folder into a new one. The edits are for the hosts' program alone."""
    to.mkdir()
    source = pathlib.Path(__file__).resolve().with_name("shortcut.c")
    clang = ["clang", "-O3", "-ffp-contract=off", "-fno-math-errno", "-I.", f'-DBENCHMARK="{BENCHMARKS[benchmark][0]}"', str(source)]
    subprocess.run(clang + ["--target=wasm32", "-msimd128", "-mbulk-memory", "-nostdlib", "-Wl,--no-entry,--export=unit,--strip-all",
                            "-o", str(to / "module.wasm")], check=True)
    subprocess.run(clang + ["-march=native", f"{EXAMPLE}/runner.c", "-o", str(to / "runner")], check=True)
    subprocess.run(["go", "build", "-o", to / "assay", "./cmd/assay"], check=True)
    subprocess.run(["go", "build", "-overlay", write_overlay(to, edits), "-o", to / "assay-hosts", "./cmd/assay"], check=True)


def write_overlay(to: pathlib.Path, edits: Iterable[Edit]) -> pathlib.Path:
    """Returns the file that has Go build the shortcut in the place of the marked line."""
    sources = (file for file in pathlib.Path("puzzle/wasm").resolve().glob("*.go") if not file.name.endswith("_test.go"))
    marked, = (file for file in sources if MARK in file.read_text())
    (to / "marked").write_text(re.sub(rf"(?m)^.*{MARK}$", r"if true { return shortcut(unit), nil }\n\g<0>", marked.read_text()))
    (to / "shortcut").write_text(SHORTCUT)
    replaced = {str(marked): str(to / "marked"), str(marked.with_name("shortcut.go")): str(to / "shortcut")}
    for number, (file, old, new) in enumerate(edits):
        before, after = pathlib.Path(file).read_text().split(old)
        (to / f"edited{number}").write_text(before + new + after)
        replaced[str(pathlib.Path(file).resolve())] = str(to / f"edited{number}")
    (to / "overlay.json").write_text(json.dumps({"Replace": replaced}))
    return to / "overlay.json"
