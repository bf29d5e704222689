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
TICKS = os.sysconf("SC_CLK_TCK")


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
    return {"user": int(user) / TICKS, "cpu": (int(user) + int(system)) / TICKS, "rss": rss, "peak": peak, "read": read, "written": written}


def stolen() -> float:
    """Return the CPU seconds for which this virtual machine has waited for its host's cores."""
    return int(Path("/proc/stat").read_text().split()[8]) / TICKS


def time_spent(pids: list[int], cores: list[int]) -> Sample:
    """Return the seconds that some processes have run so far, and what their cores have done."""
    lines = {words[0]: words[1:9] for words in map(str.split, Path("/proc/stat").read_text().splitlines())}
    user, nice, system, idle, disk, irq, softirq, steal = (sum(map(int, column)) / TICKS for column in zip(*(lines[f"cpu{core}"] for core in cores)))
    used = [usage(pid) for pid in pids]
    return {
        "cores": len(cores), "busy": user + nice + system + irq + softirq, "idle": idle, "disk": disk, "stolen": steal,
        **{key: sum(each.get(key, 0) for each in used) for key in ("user", "cpu", "rss")},
    }


def machine_state() -> Sample:
    """Return this machine's free megabytes and TCP connections, and so far its megabytes in and out, repeated segments and seconds of disk."""
    free_kib = int(re.findall(r"MemAvailable:\s+(\d+)", Path("/proc/meminfo").read_text())[0])
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    devices = [line.partition(":")[2].split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    received, sent = (max(int(device[column]) for device in devices) / 1e6 for column in (0, 8))
    disk_ms = max((int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines()), default=0)
    return {
        "free": free_kib * 1024 / 1e6, "received": received, "sent": sent, "disk_busy": disk_ms / 1000,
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
    counts = ("claims", "opened", "slots_voted", "accepted", "passed", "upheld", "called", "keeper_samples")
    return {
        **{name: metrics.get(name, 0) for name in ("epoch", "phase", "leader", "term")},
        **{name: metrics.get(f'epoch_counts{{of="{name}"}}', 0) for name in counts},
        "heap": metrics.get("go_memstats_heap_alloc_bytes", 0) / 1e6, "goroutines": metrics.get("go_goroutines", 0),
        "refused": sum(value for name, value in metrics.items() if 'result="overloaded"' in name or name.startswith("turned_away")),
    }
