#!/usr/bin/env python3
"""Plays a history, wipes a keeper, and times how soon it votes and has everything again. Then it times `keeper restore`.

    bench/refill/play.py ASSAY FOLDER --hosts 2000 --epochs 40 --only-play
    bench/refill/play.py ASSAY FOLDER --link 1000
    go build -o B/ ./internal/lab/upgrade/testdata/store
    bench/refill/play.py ASSAY FOLDER --link 1000 --store B/store

The history is played only if FOLDER is new. Each measurement works on a copy of it, and prints one line of JSON.
Run it at two lengths: the time to vote should stay, and so should the share, which is the copy's speed over the slower of link and disk.
For full size give --scenario, such as bench/scale/target.toml without its faults, and --hosts-program from bench/bad-day/build_for_scale.py.

It needs root, for a network of its own. All keepers and the bucket share its one link, and this machine's disk.
"""
import argparse
import ctypes
import json
import os
import shlex
import shutil
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

KEEPERS, WIPED, FIRST_PORT, KEPT_EPOCHS = 4, 2, 7400, 2
PARTS = ".index", ".record", ".proofs", ".openings"
STUB = b"assay/2/shelved/"
CLONE_NEWNET = 0x40000000
STORE = "127.0.0.1:8333"
SCENARIO = """seed = 141
epochs = {epochs}
keepers = {keepers}
swarms = 1
own_connections = false
[timing]
work = "{seconds}s"
validation = "{seconds}s"
escalation = "{seconds}s"
[puzzle]
cost = 1
[hosts]
count = {hosts}
weights = "lognormal:1"
mean_score = 512
"""


def until(done: Callable[[], object], pause: float = 0.05) -> float:
    began = time.monotonic()
    while not done():
        time.sleep(pause)
    return round(time.monotonic() - began, 2)


def size_of(folder: Path) -> int:
    return sum(file.stat().st_size for file in folder.glob("*.*") if file.suffix in PARTS)


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mb(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


def disk_mb_s() -> float:
    block, blocks, began = os.urandom(1_000_000), 500, time.monotonic()
    with open("probe", "wb") as file:
        for _ in range(blocks):
            file.write(block)
        os.fsync(file)
    os.remove("probe")
    return blocks / (time.monotonic() - began)


def enter_own_network() -> None:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot make a network namespace")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_link(mbit: int) -> None:
    burst_kb = max(mbit, 128)  # 8 ms, or two of the loopback's packets
    subprocess.run(["tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", f"{mbit}mbit", "burst", f"{burst_kb}kb", "limit", "4mb"], check=True)


def archive_of(keeper: int) -> Path:
    return Path(f"net/keeper-{keeper}/data/archive")


def is_in_bucket(file: Path) -> bool:
    with file.open("rb") as content:
        return content.read(len(STUB)) == STUB


def run(*words: str | Path) -> bytes:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE).stdout


class Network:
    """The prepared network in the current folder."""

    def __init__(self, args: argparse.Namespace, cleanup: ExitStack):
        self.args, self.cleanup = args, cleanup
        self.script = json.loads(Path("script.json").read_text())
        self.bucket: list[str] = []
        trust = ssl.create_default_context(cadata=json.loads(Path("net/network.json").read_text())["ca_pem"])
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))

    def start(self, name: str, program: Path, words: list[str]) -> subprocess.Popen[bytes]:
        log = self.cleanup.enter_context(open(f"{name}.log", "wb"))
        process = self.cleanup.enter_context(subprocess.Popen([program, *words], stdout=subprocess.PIPE, stderr=log))
        self.cleanup.callback(process.kill)
        return process

    def start_bucket(self) -> None:
        self.start("store", self.args.store, [STORE, "store"])
        os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
        self.bucket = ["--bucket", f"s3://assay/run?endpoint=http://{STORE}"]

    def retention(self) -> list[str]:
        return ["--keep-openings", str(self.args.keep_openings), *self.bucket, *(["--keep-epochs", str(KEPT_EPOCHS)] if self.bucket else [])]

    def keeper(self, number: int) -> subprocess.Popen[bytes]:
        profiler = ["--pprof", f"127.0.0.1:{6060 + number}"]
        return self.start(f"keeper-{number}", self.args.assay, shlex.split(self.script["keepers"][number - 1])[1:] + self.retention() + profiler)

    def keepers(self) -> dict[int, subprocess.Popen[bytes]]:
        started = {number: self.keeper(number) for number in range(1, KEEPERS + 1)}
        until(lambda: all(self.state(number) == "ready" for number in started))
        return started

    def state(self, number: int) -> str:
        """Return "ready", or why the keeper is not."""
        try:
            with self.opener.open(f"https://{address_of(number)}/readyz", timeout=5):
                return "ready"
        except urllib.error.HTTPError as refusal:
            return refusal.read().decode()
        except OSError as error:
            return str(error)


def address_of(keeper: int) -> str:
    return f"127.0.0.1:{FIRST_PORT + 2 * keeper}"


def play(args: argparse.Namespace, cleanup: ExitStack) -> None:
    addresses = ",".join(address_of(number) for number in range(1, KEEPERS + 1))
    Path("script.json").write_bytes(run(args.assay, "stage", "prepare", "scenario.toml", "--dir", "net", "--json", "--keeper", addresses))
    net = Network(args, cleanup)
    keepers = net.keepers()
    swarms = [net.start(f"swarm-{i}", args.hosts_program or args.assay, shlex.split(line)[1:]) for i, line in enumerate(net.script["swarms"])]
    for swarm in swarms:
        assert swarm.stdout and swarm.stdout.readline(), "the hosts did not start"
    run(args.assay, *shlex.split(net.script["release"])[1:])
    until(lambda: all((archive_of(number) / f"{args.epochs:010}.proofs").exists() for number in keepers), 0.5)
    for keeper in keepers.values():
        keeper.terminate()
    for keeper in keepers.values():
        keeper.wait()


def wipe(keeper: subprocess.Popen[bytes]) -> None:
    keeper.kill()
    keeper.wait()
    shutil.rmtree(archive_of(WIPED).parent)


def measure(args: argparse.Namespace, cleanup: ExitStack) -> dict[str, float]:
    net = Network(args, cleanup)
    source = ["--network", "net/network.json", "--data", str(archive_of(WIPED).parent)]
    epochs, archive_mb = len(list(archive_of(WIPED).glob("*.index"))), size_of(archive_of(WIPED)) / 1e6
    if args.store:
        net.start_bucket()
    keepers = net.keepers()
    if args.store:
        old = [archive_of(number) / f"{epoch + 1:010}.record" for number in keepers for epoch in range(epochs - max(KEPT_EPOCHS, args.keep_openings))]
        until(lambda: all(map(is_in_bucket, old)), 0.5)
    run(args.assay, "keeper", "backup", *source, *net.bucket, "backup")
    wipe(keepers.pop(WIPED))
    peak_before, disk = max(map(peak_mb, keepers.values())), disk_mb_s()
    if args.link:
        limit_link(args.link)

    wiped = net.keeper(WIPED)
    votes = until(lambda: net.state(WIPED).startswith(("ready", "this keeper serves")))
    copied_by_then = size_of(archive_of(WIPED)) / 1e6
    copying = until(lambda: net.state(WIPED) == "ready")
    speed = (archive_mb - copied_by_then) / max(copying, 0.01)
    result = {
        "epochs": epochs, "archive MB": archive_mb, "votes after s": votes, "ready after s": votes + copying,
        "then MB/s": speed, "disk MB/s": disk, "share": speed / min(disk, args.link / 8 if args.link else disk),
        "its CPU s": cpu_seconds(wiped), "its peak MB": peak_mb(wiped),
        "replays": Path(f"keeper-{WIPED}.log").read_text().count("replaying an epoch"),
        "others' peak MB before": peak_before, "and after": max(map(peak_mb, keepers.values())),
    }
    wipe(wiped)
    began = time.monotonic()
    shelving = ["--keys", f"net/keeper-{WIPED}/keys", *net.retention()] if args.store else []
    run(args.assay, "keeper", "restore", *source, *shelving, "backup")
    return result | {"restore s": time.monotonic() - began}


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    flags.add_argument("assay", type=lambda path: Path(path).resolve())
    flags.add_argument("folder", type=lambda path: Path(path).resolve())
    flags.add_argument("--epochs", type=int, default=5, help="how many are played")
    flags.add_argument("--hosts", type=int, default=300)
    flags.add_argument("--seconds", type=int, default=2, help="the length of each phase")
    flags.add_argument("--scenario", type=Path, help=f"one with {KEEPERS} keepers and at least --epochs, in place of --hosts and --seconds")
    flags.add_argument("--hosts-program", type=lambda path: Path(path).resolve())
    flags.add_argument("--only-play", action="store_true")
    flags.add_argument("--keep-openings", type=int, default=2, help="how many epochs keep their proofs; give the same each time")
    flags.add_argument("--link", type=int, help="its speed in Mbit/s (default: no limit)")
    flags.add_argument("--store", type=lambda path: Path(path).resolve(), help="keep the older epochs in a bucket, which this program serves")
    args = flags.parse_args()
    enter_own_network()
    played, trial = args.folder / "played", args.folder / "trial"
    if not args.folder.exists():
        played.mkdir(parents=True)
        (played / "scenario.toml").write_text(args.scenario.read_text() if args.scenario else SCENARIO.format(keepers=KEEPERS, **vars(args)))
        os.chdir(played)
        with ExitStack() as cleanup:
            play(args, cleanup)
    if args.only_play:
        return
    shutil.rmtree(trial, ignore_errors=True)
    os.chdir(shutil.copytree(played, trial))
    with ExitStack() as cleanup:
        print(json.dumps({name: round(value, 2) for name, value in measure(args, cleanup).items()}))


if __name__ == "__main__":
    main()
