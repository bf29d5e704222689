"""Print what each kind of process spends for a host, from the seal until all claims have passed."""
import argparse, collections, contextlib, os, pathlib, re, signal, subprocess, threading, time, tomllib, urllib.request
from collections.abc import Callable, Iterator

# Usage is totals, by kind of process and unit.
Usage = dict[tuple[str, str], float]

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("assay", help="the program to measure")
parser.add_argument("--profiles", metavar="PREFIX", help="write CPU profiles of a relay and a swarm to files that start with this")
parser.add_argument("--squeeze", choices=["relay", "keeper"], help="use three relays, and put all processes of this kind on one core")
parser.add_argument("--core", type=int, default=0, help="that core")
parser.add_argument("--hogs", type=int, default=3, help="busy loops that share that core")
parser.add_argument("--scenario", type=pathlib.Path, help="another scenario than those beside this file")
args = parser.parse_args()
scenario = args.scenario or pathlib.Path(__file__).with_name("three-relays.toml" if args.squeeze else "one-relay.toml")
settings = tomllib.loads(scenario.read_text())
hosts, work_s = settings["hosts"]["count"], float(settings["timing"]["work"].rstrip("s"))
run = subprocess.Popen([args.assay, "run", scenario, "--pprof"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def processes() -> Iterator[tuple[str, pathlib.Path]]:
    for children in pathlib.Path(f"/proc/{run.pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            process = pathlib.Path("/proc", pid)
            yield process.joinpath("cmdline").read_text().split("\0")[1], process


def usage() -> Usage:
    total: Usage = collections.defaultdict(float)
    for kind, process in processes():
        stat = process.joinpath("stat").read_text().rsplit(")", 1)[1].split()
        io = dict(line.split(": ") for line in process.joinpath("io").read_text().splitlines())
        total[kind, "user ms"] += int(stat[11]) * 1000 / os.sysconf("SC_CLK_TCK")
        total[kind, "system ms"] += int(stat[12]) * 1000 / os.sysconf("SC_CLK_TCK")
        total[kind, "KB grown"] += int(stat[21]) * 4
        total[kind, "writes"] += int(io["syscw"])
    return total


def count_sockets() -> None:
    while not ended.wait(0.3):
        now = set()
        for kind, process in processes():
            for file in process.joinpath("fd").iterdir() if kind == "swarm" else ():
                with contextlib.suppress(OSError):
                    now.add(os.readlink(file))
        sockets.update(now)
        at_once.append(len(now))


def start(task: Callable[..., object], *arguments: str) -> None:
    threads.append(threading.Thread(target=task, args=arguments))
    threads[-1].start()


def begin() -> None:
    before.update(usage())
    for name, url in profilers.items() if args.profiles else ():
        start(urllib.request.urlretrieve, url + "profile?seconds=8", f"{args.profiles}.{name}.cpu")
    if args.squeeze:
        start(count_sockets)
        hogs.extend(subprocess.Popen(["taskset", "-c", str(args.core), "timeout", "60", "sh", "-c", "while :; do :; done"]) for _ in range(args.hogs))
    for kind, process in processes():
        for thread in process.joinpath("task").iterdir() if kind == args.squeeze else ():
            os.sched_setaffinity(int(thread.name), {args.core})


before: Usage = collections.defaultdict(float)
profilers: dict[str, str] = {}
threads: list[threading.Thread] = []
sockets: set[str] = set()
at_once: list[int] = []
hogs: list[subprocess.Popen[bytes]] = []
timer, sealed, ended = None, 0.0, threading.Event()
assert run.stdout
for line in run.stdout:
    if found := re.search(r"(relay|swarm) [01] serves profiles at (\S+)", line):
        profilers[found[1]] = found[2]
    if " work: " in line and not timer:
        timer = threading.Timer(work_s - 1, begin)
        timer.start()
    if " validation: " in line:
        sealed = sealed or time.time()
    if f"{hosts} passed" in line or sealed and " validation: " not in line:
        break
for hog in hogs:
    hog.terminate()
after = usage()
ended.set()
print(f"{time.time() - sealed:.1f} s at a load of {os.getloadavg()[0]:.0f}:", line.strip())
for kind in "relay", "swarm", "keeper":
    print(kind, *(f"{(after[key] - before[key]) / hosts:7.2f} {key[1]}" for key in after if key[0] == kind), f"{after[kind, 'KB grown'] / hosts:7.0f} KB")
for thread in threads:
    thread.join()
if args.squeeze:
    print(f"connections for a host: {len(sockets) / hosts:.2f} in all, {max(at_once) / hosts:.2f} at one time")
run.send_signal(signal.SIGINT)
run.communicate()
