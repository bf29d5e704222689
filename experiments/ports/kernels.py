#!/usr/bin/env python3
"""Times other arrangements of SHA-256's instructions, for journal/lanes.md.

The kernels have the instructions and dependencies of real ones, but no real constants, so they hash nothing.
They need AVX-512 and the SHA extensions. Arguments go to `go test`, as in `-cpu 1 -count 15 -benchtime 10ms`.
"""
import subprocess
import sys
import tempfile
from pathlib import Path

STEPS = 256
Code = list[str]


def registers(first: int, count: int) -> list[str]:
    return [f"Z{i}" for i in range(first, first + count)]


def add_sigma(x: str, turns: tuple[int, int, int], last: str, t: list[str], total: str) -> Code:
    return [f"VPRORD ${turns[0]}, {x}, {t[0]}", f"VPRORD ${turns[1]}, {x}, {t[1]}", f"{last} ${turns[2]}, {x}, {t[2]}",
            f"VPTERNLOGD $0x96, {t[2]}, {t[1]}, {t[0]}", f"VPADDD {t[0]}, {total}, {total}"]


def add_logic(table: str, x: str, y: str, z: str, t: str, total: str) -> Code:
    return [f"VMOVDQA32 {x}, {t}", f"VPTERNLOGD ${table}, {z}, {y}, {t}", f"VPADDD {t}, {total}, {total}"]


def one_round(state: list[str], w: str, i: int, t: list[str]) -> Code:
    """Returns a round as the product has it, and renames the state's registers."""
    a, b, c, d, e, f, g, h = state
    state[:] = [d, a, b, c, h, e, f, g]
    return [f"VPADDD.BCST {4 * i}(DX), {w}, {t[0]}", f"VPADDD {t[0]}, {h}, {h}", f"VPADDD {d}, {h}, {h}",
            *add_logic("0xca", e, f, g, t[0], h), *add_sigma(e, (6, 11, 25), "VPRORD", t, h), f"VPSUBD {d}, {h}, {d}",
            *add_logic("0xe8", a, b, c, t[0], d), *add_sigma(a, (2, 13, 22), "VPRORD", t, d)]


def extend(w: str, w1: str, w9: str, w14: str, t: list[str]) -> Code:
    return [f"VPADDD {w9}, {w}, {w}", *add_sigma(w1, (7, 18, 3), "VPSRLD", t, w), *add_sigma(w14, (17, 19, 10), "VPSRLD", t, w)]


def one_set(extending: bool) -> Code:
    """Sixteen rounds of 16 lanes, all in registers."""
    state, words, scratch, code = registers(0, 8), registers(16, 16), registers(8, 3), []
    for i in range(16):
        code += one_round(state, words[i], i, scratch)
        if extending:
            w, w1, w9, w14 = (words[(i + k) % 16] for k in (0, 1, 9, 14))
            code += extend(w, w1, w9, w14, scratch)
    return code


def two_sets(extending: bool) -> Code:
    """Sixteen rounds of 32 lanes, whose schedules no longer fit the registers."""
    states, code = [registers(0, 8), registers(8, 8)], []
    for i in range(16):
        for s, state in enumerate(states):
            scratch, w14 = registers(16 + 8 * s, 3), f"Z{21 + 8 * s}"
            w, w1 = (f"Z{19 + 8 * s + (i + k) % 2}" for k in (0, 1))
            at = [f"{1024 * s + 64 * ((i + k) % 16)}(DI)" for k in range(16)]
            code += [*one_round(state, w, i, scratch), f"VMOVDQA32 {at[1]}, {w1}"]
            if extending:
                code += [f"VMOVDQA32 {at[14]}, {w14}", *extend(w, w1, at[9], w14, scratch), f"VMOVDQA32 {w}, {at[0]}"]
    return code


def chains(count: int, extending: bool) -> Code:
    """Sixteen rounds of several chains on the SHA extensions, with their schedules in memory."""
    code = []
    for i in range(4):
        for s in range(count):
            abef, cdgh = f"X{1 + 2 * s}", f"X{2 + 2 * s}"
            at = [f"{64 * s + 16 * ((i + k) % 4)}(DI)" for k in range(4)]
            code += [f"MOVOU {at[0]}, X12", "MOVO X12, X0", f"PADDD {16 * i}(DX), X0",
                     f"SHA256RNDS2 X0, {abef}, {cdgh}", "PSHUFD $14, X0, X0", f"SHA256RNDS2 X0, {cdgh}, {abef}"]
            if extending:
                code += [f"SHA256MSG1 {at[1]}, X12", f"MOVOU {at[3]}, X13", "MOVO X13, X14", f"PALIGNR $4, {at[2]}, X14",
                         "PADDD X14, X12", "SHA256MSG2 X13, X12", f"MOVOU X12, {at[0]}"]
    return code


def looped(extending: Code, last: Code) -> Code:
    return ["MOVQ $3, BX", "rounds:", *extending, "DECQ BX", "JNZ rounds", *last]


KERNELS = {  # name: hashes a step, code
    "lanes16": (16, looped(one_set(True), one_set(False))),
    "lanes16Unrolled": (16, 3 * one_set(True) + one_set(False)),
    "lanes32": (32, looped(two_sets(True), two_sets(False))),
    "lanes32Unrolled": (32, 3 * two_sets(True) + two_sets(False)),
    **{f"chains{n}": (n, looped(chains(n, True), chains(n, False))) for n in (3, 4, 5)},
}

BENCHMARK = """
func Benchmark_{name}(b *testing.B) {{
	b.RunParallel(func(pb *testing.PB) {{
		memory := make([]byte, 1<<20)
		for pb.Next() {{
			{name}(&memory[0])
		}}
	}})
	b.ReportMetric(float64(b.Elapsed())*float64(runtime.GOMAXPROCS(0))/float64(b.N*{hashes}), "ns/hash")
}}
"""


def main() -> None:
    assembly, declarations, tests = [], ["package kernels"], ['package kernels\nimport ("runtime"; "testing")']
    for name, (width, code) in KERNELS.items():
        assembly += [f"TEXT ·{name}(SB), 4, $0-8", "MOVQ memory+0(FP), DI", "LEAQ 4096(DI), DX", f"MOVQ ${STEPS}, CX",
                     "step:", *code, "DECQ CX", "JNZ step", "VZEROUPPER", "RET"]
        declarations.append(f"func {name}(memory *byte)")
        tests.append(BENCHMARK.format(name=name, hashes=STEPS * width))
    with tempfile.TemporaryDirectory() as folder:
        for file, lines in {"go.mod": ["module kernels"], "k_amd64.s": assembly, "k.go": declarations, "k_test.go": tests}.items():
            Path(folder, file).write_text("\n".join(lines) + "\n")
        subprocess.run(["go", "test", "-bench", ".", *sys.argv[1:]], cwd=folder, check=True)


if __name__ == "__main__":
    main()
