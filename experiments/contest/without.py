#!/usr/bin/env python3
"""Measures the client with each of its rules taken out in turn. Run it in the repository's root, with any names of rules.

It prints the cases that change, as the median and the worst of: seconds lost, tries, new connections, probes.
It then names the tests that notice. All rules take several minutes. The working tree is not changed.
"""
import concurrent.futures, json, os, re, subprocess, sys, tempfile

RULES: dict[str, list[tuple[str, str, str]]] = {
    "as it is": [],
    "probe gap grows": [("attempt.go", "longestProbeGap = 4 *", "longestProbeGap = 1 *")],
    "unready twice": [("attempt.go", "(!unready || wasUnready)", "(true || wasUnready)")],
    "bytes are a sign of life": [("attempt.go", "quiet < lateAfter &&", "false &&")],
    "rival gap grows": [("compare.go", "gap *= 2\n\t\t\tif", "if")],
    "rival gap in a handshake": [("compare.go", "if e.inHandshake()", "if false")],
    "head start after a move": [("compare.go", "headStart+2*r.stay", "headStart")],
    "head start after a slow answer": [("compare.go", "r.trustedUntil = until", "_ = until")],
    "rival must be prompt": [("compare.go", "late/fasterFactor", "attemptLimit")],
    "stay after a move": [("route.go", "r.stay, r.refusedAt = stayAfterMove,", "r.stay, r.refusedAt = 0,")],
    "avoid the silent": [("route.go", "if other.avoided()", "if false")],
    "pause is no shorter than a stay": [("failover.go", "d < stayAfterMove", "true")],
    "pauses grow by a quarter": [("failover.go", "pauseGrowth = 1.25", "pauseGrowth = 2")],
    "overload limit doubles": [("failover.go", "overloadLimit << failed.overloadMoves", "overloadLimit")],
    "redial a broken connection": [("failover.go", "case wasConnected &&", "case false &&")],
    "brief dials": [("dial.go", "retry.Jitter(slowdown * redialEvery)", "retry.Jitter(time.Hour)")],
    "patience doubles": [("signed_state.go", "s.moves++", "")],
}


def measure(rule: str) -> tuple[dict[str, str], list[str]]:
    with tempfile.TemporaryDirectory() as folder:
        files = {os.path.abspath("client/measure_test.go"): os.path.abspath("experiments/contest/measure_test.go.txt")}
        for name, old, new in RULES[rule]:
            source = open("client/" + name).read()
            assert old in source, rule
            files[os.path.abspath("client/" + name)] = f"{folder}/{name}"
            open(f"{folder}/{name}", "w").write(source.replace(old, new))
        json.dump({"Replace": files}, open(folder + "/overlay", "w"))
        run = subprocess.run(["go", "test", "-v", "-vet=off", "-overlay", folder + "/overlay", "./client"], text=True, capture_output=True)
    rows = dict(re.findall(r"^ROW (.*?)\|(.*)", run.stdout, re.M))
    assert rows, run.stdout + run.stderr
    return rows, re.findall(r"^--- FAIL: (\w+)", run.stdout, re.M)


def differs(row: str, usual: str) -> bool:
    numbers = (map(float, re.findall(r"[-\d.]+", text)) for text in (row, usual))
    return any(abs(a - b) > max(0.15 * abs(b), 0.5) for a, b in zip(*numbers))


rules = ["as it is"] + (sys.argv[1:] or list(RULES)[1:])
usual = None
with concurrent.futures.ThreadPoolExecutor(6) as pool:
    for rule, (rows, failed) in zip(rules, pool.map(measure, rules)):
        print(rule if usual is None else "without: " + rule, flush=True)
        for case, row in rows.items():
            if usual is None or differs(row, usual[case]):
                print(f"  {case:48}", row.replace("|", "  "))
        print("  tests that fail:", ", ".join(failed) or "none")
        usual = usual or rows
