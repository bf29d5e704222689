"""Print what each kind of process spends for a host from the seal until all claims have passed.

Usage: measure.py ASSAY [PREFIX]. With a prefix, profiles are written to files that start with it.
"""
import collections, os, pathlib, re, signal, subprocess, sys, threading, time, tomllib, urllib.request

SCENARIO = pathlib.Path(__file__).with_name("one-relay.toml")
settings = tomllib.loads(SCENARIO.read_text())
hosts, work_s = settings["hosts"]["count"], float(settings["timing"]["work"].rstrip("s"))
run = subprocess.Popen([sys.argv[1], "run", SCENARIO, "--pprof"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def usage():
    total = collections.Counter()
    for children in pathlib.Path(f"/proc/{run.pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            process = pathlib.Path("/proc", pid)
            kind = process.joinpath("cmdline").read_text().split("\0")[1]
            stat = process.joinpath("stat").read_text().rsplit(")", 1)[1].split()
            io = dict(line.split(": ") for line in process.joinpath("io").read_text().splitlines())
            total[kind, "user ms"] += int(stat[11]) * 1000 / os.sysconf("SC_CLK_TCK")
            total[kind, "system ms"] += int(stat[12]) * 1000 / os.sysconf("SC_CLK_TCK")
            total[kind, "KB grown"] += int(stat[21]) * 4
            total[kind, "writes"] += int(io["syscw"])
    return total


def profile(name, url):
    urllib.request.urlretrieve(url + "profile?seconds=8", f"{sys.argv[2]}.{name}.cpu")


def begin():
    before.update(usage())
    for name, url in profilers.items() if len(sys.argv) > 2 else ():
        urllib.request.urlretrieve(url + "allocs", f"{sys.argv[2]}.{name}.allocs0")
        profiling.append(threading.Thread(target=profile, args=(name, url)))
        profiling[-1].start()


before, profilers, profiling, timer, sealed = collections.Counter(), {}, [], None, None
for line in run.stdout:
    if found := re.search(r"(relay|swarm) [01] serves profiles at (\S+)", line):
        profilers[found[1]] = found[2]
    if " work: " in line and not timer:
        timer = threading.Timer(work_s - 1, begin)
        timer.start()
    if " validation: " in line:
        sealed = sealed or time.time()
    if f"{hosts} passed" in line:
        break
after = usage()
print(f"{time.time() - sealed:.1f} s at a load of {os.getloadavg()[0]:.0f}")
for kind in "relay", "swarm", "keeper":
    print(kind, *(f"{(after[key] - before[key]) / hosts:7.2f} {key[1]}" for key in after if key[0] == kind), f"{after[kind, 'KB grown'] / hosts:7.0f} KB")
for name, url in profilers.items() if len(sys.argv) > 2 else ():
    urllib.request.urlretrieve(url + "allocs?gc=1", f"{sys.argv[2]}.{name}.allocs1")
    urllib.request.urlretrieve(url.replace("/debug/pprof/", "/debug/pprof/goroutine?debug=1"), f"{sys.argv[2]}.{name}.goroutines")
for thread in profiling:
    thread.join()
run.send_signal(signal.SIGINT)
run.communicate()
