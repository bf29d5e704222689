#!/usr/bin/env python3
"""Play one machine's part in a one-epoch run from `assay stage prepare`, and measure it.

Start one part on each machine, in any order. Each ends by itself.
The observer fetches the hosts' history files over HTTP and runs `assay check`.
"""
import argparse, functools, http.server, json, os, re, shutil, ssl, subprocess, sys, tarfile, threading, time, urllib.request
from typing import Callable, TypeVar

T = TypeVar("T")
Process = subprocess.Popen[bytes]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("part", choices=["keeper", "hosts", "observer"])
parser.add_argument("--assay", required=True, help="the program")
parser.add_argument("--dir", required=True, help="this machine's copy of the prepared folder")
parser.add_argument("--out", required=True, help="a folder for logs, samples and profiles")
parser.add_argument("--index", type=int, default=0, help="which keeper or host machine this is, from 0")
parser.add_argument("--machines", default="", help="the host machines, separated by commas")
parser.add_argument("--processes", type=int, default=1, help="the scenario's host processes")
parser.add_argument("--lead-in", type=float, default=10, help="seconds for the hosts to start")
parser.add_argument("--own-connections", action="store_true", help="pass this flag to the swarms")
parser.add_argument("--kill-leader", action="store_true", help="kill the keeper that led before the seal, about a second after it")
parser.add_argument("--profile", action="store_true", help="take a keeper's CPU and heap profiles")
args = parser.parse_args()
os.makedirs(args.out, exist_ok=True)
os.chdir(args.dir)
keepers = [k["address"] for k in json.load(open("network.json"))["keepers"]]
machines = args.machines.split(",")
port = int(keepers[0].split(":")[1])
profiler = f"127.0.0.1:{port + 4 + args.index}"
tls = ssl.create_default_context(cafile="ca.pem")
client = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
log = open(f"{args.out}/log", "ab")
SEALED = 4  # PHASE_SEALED in the schema
SLOTS = 128


def get(url: str, timeout: float = 5) -> bytes:
    try:
        return bytes(client.open(url, timeout=timeout).read())
    except OSError:
        return b""


def metrics(address: str) -> dict[str, float]:
    lines = get(f"https://{address}/metrics").decode().splitlines()
    pairs = (line.removeprefix("assay_keeper_").rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket" not in line)
    return {name: float(value) for name, value in pairs}


def count(m: dict[str, float], of: str) -> float:
    return m.get('epoch_counts{of="%s"}' % of, 0)


def wait_for(condition: Callable[[], T], seconds: float) -> T:
    end = time.time() + seconds
    while not (result := condition()):
        if time.time() > end:
            sys.exit("gave up waiting")
        time.sleep(1)
    return result


def start(*words: object) -> Process:
    return subprocess.Popen([args.assay, *map(str, words)], stdout=log, stderr=log)


def usage(process: Process) -> tuple[float, float, float]:
    """Return a process's CPU seconds, and its resident and peak megabytes."""
    stat = open(f"/proc/{process.pid}/stat").read().split()
    status = open(f"/proc/{process.pid}/status").read()
    rss, peak = (int(re.findall(name + r":\s+(\d+)", status)[0]) * 1024 / 1e6 for name in ("VmRSS", "VmHWM"))
    return (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK"), rss, peak


def traffic(process: Process) -> tuple[float, float]:
    """Return the megabytes that a process has read and written, sockets and files together."""
    counts = dict(line.split(": ") for line in open(f"/proc/{process.pid}/io"))
    return int(counts["rchar"]) / 1e6, int(counts["wchar"]) / 1e6


def accepted() -> int:
    """Return how many TCP connections this machine has accepted, which shows clients dialling again."""
    names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
    return int(values[names.index("PassiveOpens")])


def save_profile(path: str, name: str) -> None:
    open(f"{args.out}/{name}", "wb").write(get(f"http://{profiler}/debug/pprof/{path}", 60))


def keeper() -> None:
    """Sample a keeper each second. Keep the samples before the seal, at the last vote and after archiving."""
    n, address = args.index + 1, keepers[args.index]
    process = start("keeper", "--keys", f"keeper-{n}/keys", "--data", f"keeper-{n}/data", "--pprof", profiler)
    samples, sealed, largest = open(f"{args.out}/samples", "w", 1), 0.0, 0.0
    marks: dict[str, dict[str, float]] = {}
    while "archived" not in marks or connected():
        time.sleep(1)
        m = metrics(address)
        if not sealed and m.get("phase", 0) >= SEALED:
            sealed = time.time()
            if args.kill_leader and marks["before"]["leader"] == n:
                time.sleep(0.5)
                print(f"killed the leader with {count(metrics(address), 'opened'):.0f} claims opened")
                break
            if args.profile:
                threading.Thread(target=save_profile, args=("profile?seconds=30", "cpu.prof")).start()
        heap = m.get("go_memstats_heap_alloc_bytes", 0) / 1e6
        if args.profile and heap > 1.1 * largest:
            largest = heap
            save_profile("heap", "heap.prof")
        sample = dict(zip(("cpu", "rss", "peak", "read", "written"), usage(process) + traffic(process)))
        sample.update(
            t=time.time() - sealed if sealed else -1, heap=heap, goroutines=m.get("go_goroutines", 0), accepted=accepted(),
            refused=sum(v for k, v in m.items() if 'result="overloaded"' in k or k.startswith("turned_away")),
            **{name: m.get(name, 0) for name in ("leader", "term")}, **{name: count(m, name) for name in ("claims", "opened", "passed")})
        print(*(f"{k}={v:.0f}" for k, v in sample.items()), file=samples)
        if not sealed:
            marks["before"] = sample
        if count(m, "slots_voted") == count(m, "claims") * SLOTS > 0:
            marks.setdefault("voted", sample)
        if m.get("archived_epoch"):
            marks.setdefault("archived", sample)
    process.kill()
    json.dump({**marks, "last": sample, "metrics": m}, open(f"{args.out}/marks.json", "w"))


def connected() -> bool:
    """Report whether any client is connected to this machine's keeper."""
    rows = (line.split() for name in ("tcp", "tcp6") if os.path.exists(f"/proc/net/{name}") for line in open(f"/proc/net/{name}"))
    return any(row[1].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


def hosts() -> None:
    wait_for(lambda: get(f"https://{keepers[0]}/readyz"), 300)
    numbers = range(args.index, args.processes, len(machines))
    swarms = [start("swarm", "--data", "hosts", "--process", i, f"--own-connections={args.own_connections}") for i in numbers]
    wait_for(lambda: any(metrics(address).get("epoch", 0) > 1 for address in keepers[:2]), 3600)
    used = {i: usage(p) for i, p in zip(numbers, swarms) if p.poll() is None}
    json.dump(used, open(f"{args.out}/usage.json", "w"))
    cpu, _, peak = zip(*used.values())
    print(f"{len(cpu)} of {len(swarms)} processes: cpu={sum(cpu):.0f} peak={max(peak):.1f} median peak={sorted(peak)[len(peak) // 2]:.1f}", flush=True)
    for p in swarms:
        p.terminate()
    for p in swarms:
        p.wait()
    os.mkdir("public")
    shutil.make_archive("public/history", "tar", "history")
    server = http.server.HTTPServer(("", port + 2), functools.partial(http.server.SimpleHTTPRequestHandler, directory="public"))
    server.timeout = 300
    server.handle_request()


def observer() -> None:
    wait_for(lambda: all(get(f"https://{address}/readyz") for address in keepers), 300)
    process = start("observe")
    time.sleep(args.lead_in)
    start("stage", "release", ".").wait()
    process.wait()
    for machine in machines:
        open("history.tar", "wb").write(wait_for(lambda: get(f"http://{machine}:{port + 2}/history.tar", 120), 120))
        tarfile.open("history.tar").extractall("history")
    code = subprocess.run([args.assay, "check", "history", "--json"], stdout=open(f"{args.out}/report.json", "w"), stderr=log).returncode
    report = json.load(open(f"{args.out}/report.json"))
    epoch = report["epochs"][0]
    print(f"check={code} violations={len(report['violations'] or [])} claims={epoch['honest']['claims']} passed={epoch['honest']['passed']}",
          *(f"{key}={epoch[key]}" for key in ("ballots", "honest_final_s", "ack_ms")))


{"keeper": keeper, "hosts": hosts, "observer": observer}[args.part]()
