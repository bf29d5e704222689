#!/usr/bin/env python3
"""Play one machine's part in a one-epoch run from `assay stage prepare`, and measure it.

Start one part on each machine, in any order. Each ends by itself and prints its figures.
The observer fetches the hosts' history files over HTTP and runs `assay check`.
"""
import argparse, functools, http.server, json, os, re, shutil, ssl, subprocess, sys, tarfile, threading, time, urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("part", choices=["keeper", "hosts", "observer"])
parser.add_argument("--assay", required=True, help="the program")
parser.add_argument("--dir", required=True, help="this machine's copy of the prepared folder")
parser.add_argument("--out", required=True, help="a folder for logs, samples and profiles")
parser.add_argument("--index", type=int, default=0, help="which keeper or host machine this is, from 0")
parser.add_argument("--machines", default="", help="the host machines, separated by commas")
parser.add_argument("--processes", type=int, default=1, help="the scenario's host processes")
parser.add_argument("--lead-in", type=float, default=10, help="seconds for the hosts to start")
parser.add_argument("--profile", action="store_true", help="take a keeper's CPU and heap profiles")
parser.add_argument("--kill-leader", type=float, default=0, help="kill the leader once this share of claims is opened")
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


def get(url, timeout=5):
    try:
        return client.open(url, timeout=timeout).read()
    except OSError:
        return b""


def metrics(address):
    lines = get(f"https://{address}/metrics").decode().splitlines()
    pairs = (line.removeprefix("assay_keeper_").rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket" not in line)
    return {name: float(value) for name, value in pairs}


def wait_for(condition, seconds):
    end = time.time() + seconds
    while not (result := condition()):
        if time.time() > end:
            sys.exit("gave up waiting")
        time.sleep(1)
    return result


def start(*words):
    return subprocess.Popen([args.assay, *map(str, words)], stdout=log, stderr=log)


def usage(process):
    """Return a process's CPU seconds, and its resident and peak megabytes."""
    stat = open(f"/proc/{process.pid}/stat").read().split()
    status = open(f"/proc/{process.pid}/status").read()
    rss, peak = (int(re.search(name + r":\s+(\d+)", status)[1]) * 1024 / 1e6 for name in ("VmRSS", "VmHWM"))
    return (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK"), rss, peak


def traffic():
    """Return the IP megabytes that each interface but loopback has received and sent."""
    rows = (line.replace(":", " ").split() for line in open("/proc/net/dev").readlines()[2:])
    return {row[0]: (int(row[1]) / 1e6, int(row[9]) / 1e6) for row in rows if row[0] != "lo"}


def save_profile(path, name):
    open(f"{args.out}/{name}", "wb").write(get(f"http://{profiler}/debug/pprof/{path}", 60))


def keeper():
    n, address, before = args.index + 1, keepers[args.index], traffic()
    process = start("keeper", "--keys", f"keeper-{n}/keys", "--data", f"keeper-{n}/data", "--pprof", profiler)
    samples, sealed, largest, settled, judged = open(f"{args.out}/samples", "w", 1), None, 0, None, False
    while process.poll() is None:
        time.sleep(1)
        m = metrics(address)
        cpu, rss, peak = usage(process)
        count = lambda of: int(m.get('epoch_counts{of="%s"}' % of, 0))
        if not sealed and m.get("phase", 0) >= SEALED:
            sealed = time.time()
            if args.profile:
                threading.Thread(target=save_profile, args=("profile?seconds=20", "cpu.prof")).start()
        heap = m.get("go_memstats_heap_alloc_bytes", 0) / 1e6
        if args.profile and heap > 1.15 * largest:
            largest = heap
            save_profile("heap", "heap.prof")
        net = {name: [round(now - was) for now, was in zip(pair, before[name])] for name, pair in traffic().items() if pair[0]}
        refused = sum(v for k, v in m.items() if k.startswith("turned_away"))
        line = (f"t={time.time() - sealed if sealed else -1:.0f} phase={m.get('phase', 0):.0f} leader={m.get('leader', 0):.0f} term={m.get('term', 0):.0f} "
                f"lag={m.get('commit_index', 0) - m.get('applied_index', 0):.0f} claims={count('claims')} opened={count('opened')} passed={count('passed')} "
                f"cpu={cpu:.0f} rss={rss:.0f} peak={peak:.0f} heap={heap:.0f} stacks={m.get('go_memstats_stack_sys_bytes', 0) / 1e6:.0f} "
                f"goroutines={m.get('go_goroutines', 0):.0f} refused={refused:.0f} net={net}")
        print(line, file=samples)
        if args.kill_leader and not judged and sealed and count("opened") >= args.kill_leader * count("claims") > 0:
            judged = True
            if m["leader"] == n:
                print("killed:", line)
                break
        if not settled and m.get("archived_epoch"):
            settled = line
            json.dump(m, open(f"{args.out}/metrics.json", "w"))
            print("settled:", line, flush=True)
        if settled and not connected():
            print(f"peak after the read-back: {peak:.0f} MB")
            break
    process.kill()


def connected():
    """Report whether any client is connected to this machine's keeper."""
    rows = (line.split() for name in ("tcp", "tcp6") if os.path.exists(f"/proc/net/{name}") for line in open(f"/proc/net/{name}"))
    return any(row[1].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


def hosts():
    wait_for(lambda: get(f"https://{keepers[0]}/readyz"), 300)
    swarms = [start("swarm", "--data", "hosts", "--process", i) for i in range(args.index, args.processes, len(machines))]
    wait_for(lambda: any(metrics(address).get("epoch", 0) > 1 for address in keepers[:2]), 3600)
    cpu, _, peak = zip(*(usage(p) for p in swarms if p.poll() is None))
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


def observer():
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
    shown = "honest fake honest_final_s ack_ms ballots seed_s honest_opened_s settled_s honest_hosts_without_claim honest_hosts_punished"
    print("check exited with", code, report["violations"], {key: report["epochs"][0].get(key) for key in shown.split()})


{"keeper": keeper, "hosts": hosts, "observer": observer}[args.part]()
