"""What a process and a machine use, and what a keeper says of itself."""
import functools
import http.client
import os
import re
import ssl
import urllib.request
from collections import Counter
from pathlib import Path

Sample = dict[str, float]

KINDS_OF_LINE = 50


@functools.cache
def opener() -> urllib.request.OpenerDirector:
    tls = ssl.create_default_context(cafile="net/ca.pem")
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))


def get(url: str, timeout: float = 5) -> bytes:
    """Return a page, or nothing if it cannot be had."""
    try:
        return bytes(opener().open(url, timeout=timeout).read())
    except (OSError, http.client.HTTPException):
        return b""


def usage(pid: int) -> Sample:
    """Return a process's CPU seconds, and in megabytes its memory and what it has read and written."""
    try:
        stat, status, io = (Path(f"/proc/{pid}/{name}").read_text() for name in ("stat", "status", "io"))
        user, system = stat.split()[13:15]
        rss, peak = (int(re.findall(name + r":\s+(\d+)", status)[0]) * 1024 / 1e6 for name in ("VmRSS", "VmHWM"))
    except (OSError, IndexError):  # it has ended
        return {}
    read, written = (int(re.findall(name + r": (\d+)", io)[0]) / 1e6 for name in ("rchar", "wchar"))
    return {"cpu": (int(user) + int(system)) / os.sysconf("SC_CLK_TCK"), "rss": rss, "peak": peak, "read": read, "written": written}


def stolen() -> float:
    """Return the CPU seconds for which this virtual machine has waited for its host's cores."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def machine_state() -> Sample:
    """Return this machine's CPU seconds so far, its free and sent megabytes, and its TCP connections and repeated segments."""
    user, nice, system, _, _, irq, softirq = (int(n) / os.sysconf("SC_CLK_TCK") for n in Path("/proc/stat").read_text().split()[1:8])
    free_kib = int(re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    sent = max(int(line.partition(":")[2].split()[8]) for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    return {
        "user": user + nice, "system": system + irq + softirq, "stolen": stolen(), "free": free_kib * 1024 / 1e6, "sent": sent / 1e6,
        "connections": int(tcp["CurrEstab"]), "repeated": int(tcp["RetransSegs"]),
    }


def digest(log: Path) -> str:
    """Return how often a log has each kind of line, with the first and the last. Many hosts' log is too long to keep."""
    counts: Counter[str] = Counter()
    first: dict[str, str] = {}
    last: dict[str, str] = {}
    with log.open(errors="replace") as lines:
        for line in lines:
            kind = re.sub(r"\w*\d[\w.]*", "", line)
            counts[kind] += 1
            first.setdefault(kind, line)
            last[kind] = line
    return "".join(f"{count} times:\n{first[kind]}{last[kind]}" for kind, count in counts.most_common(KINDS_OF_LINE))


def keeper_state(address: str) -> Sample:
    """Return the chief figures of a keeper's metrics, or nothing if it does not answer."""
    lines = get(f"https://{address}/metrics").decode().splitlines()
    pairs = (line.removeprefix("assay_keeper_").rsplit(" ", 1) for line in lines if line[0] != "#" and "_bucket" not in line)
    metrics = {name: float(value) for name, value in pairs}
    if not metrics:
        return {}
    counts = ("claims", "opened", "slots_voted", "accepted", "passed", "upheld", "keeper_samples")
    return {
        **{name: metrics.get(name, 0) for name in ("epoch", "phase", "leader", "term")},
        **{name: metrics.get(f'epoch_counts{{of="{name}"}}', 0) for name in counts},
        "heap": metrics.get("go_memstats_heap_alloc_bytes", 0) / 1e6, "goroutines": metrics.get("go_goroutines", 0),
        "refused": sum(value for name, value in metrics.items() if 'result="overloaded"' in name or name.startswith("turned_away")),
    }
