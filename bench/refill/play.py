#!/usr/bin/env python3
"""Plays a history, wipes a keeper, and times how soon it votes and has everything again. Then it times `keeper restore`.

    bench/refill/play.py ASSAY NEW-FOLDER --hosts 300 --epochs 5
    bench/refill/play.py ASSAY NEW-FOLDER --hosts 300 --epochs 50 --bucket 's3://assay/run-2?endpoint=...'

It prints one line of JSON. Run it at two lengths: the time to vote should stay, and the others should grow with the bytes.
For full size give --scenario, such as bench/scale/target.toml without its faults, and --hosts-program from bench/bad-day/build_for_scale.py.
The keepers share this machine's disk, and a bucket must start empty. To give them a link, shape lo with tc in a network namespace.
"""
import argparse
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

KEEPERS, WIPED = 4, 2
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
    return sum(file.stat().st_size for file in folder.iterdir())


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def peak_mb(process: subprocess.Popen[bytes]) -> int:
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000


class Network:
    def __init__(self, args: argparse.Namespace, cleanup: ExitStack):
        self.args, self.cleanup = args, cleanup
        self.addresses = [f"127.0.0.1:{args.port + 2 * i}" for i in range(KEEPERS)]
        self.script = json.loads(self.assay("stage", "prepare", "scenario.toml", "--dir", "net", "--json", "--keeper", ",".join(self.addresses)))
        trust = ssl.create_default_context(cadata=json.loads(Path("net/network.json").read_text())["ca_pem"])
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))

    def assay(self, *words: str) -> bytes:
        return subprocess.run([self.args.assay, *words], check=True, stdout=subprocess.PIPE).stdout

    def start(self, name: str, program: Path, words: list[str]) -> subprocess.Popen[bytes]:
        log = self.cleanup.enter_context(open(f"{name}.log", "wb"))
        process = self.cleanup.enter_context(subprocess.Popen([program, *words], stdout=subprocess.PIPE, stderr=log))
        self.cleanup.callback(process.kill)
        return process

    def keeper(self, number: int) -> subprocess.Popen[bytes]:
        words = shlex.split(self.script["keepers"][number - 1])[1:] + ["--keep-openings", "2"]
        if self.args.bucket:
            words += ["--bucket", self.args.bucket, "--keep-epochs", "2"]
        return self.start(f"keeper-{number}", self.args.assay, words)

    def state(self, number: int) -> str:
        """Return "ready", or why the keeper is not."""
        try:
            with self.opener.open(f"https://{self.addresses[number - 1]}/readyz", timeout=5):
                return "ready"
        except urllib.error.HTTPError as refusal:
            return refusal.read().decode()
        except OSError as error:
            return str(error)


def play(args: argparse.Namespace, cleanup: ExitStack) -> dict[str, float]:
    net = Network(args, cleanup)
    keepers = {number: net.keeper(number) for number in range(1, KEEPERS + 1)}
    until(lambda: all(net.state(number) == "ready" for number in keepers))
    swarms = [net.start(f"swarm-{i}", args.hosts_program or args.assay, shlex.split(line)[1:]) for i, line in enumerate(net.script["swarms"])]
    for swarm in swarms:
        assert swarm.stdout and swarm.stdout.readline(), "the hosts did not start"
    net.assay(*shlex.split(net.script["release"])[1:])
    until(lambda: all(Path(f"net/keeper-{number}/data/archive/{args.epochs:010}.proofs").exists() for number in keepers), 0.5)
    for swarm in swarms:
        swarm.kill()

    data = Path(f"net/keeper-{WIPED}/data")
    source = ["--network", "net/network.json", "--data", str(data)]
    if args.bucket:
        source += ["--bucket", args.bucket]
    net.assay("keeper", "backup", *source, "backup")
    wiped = keepers.pop(WIPED)
    wiped.kill()
    wiped.wait()
    shutil.rmtree(data)
    peak_before = max(map(peak_mb, keepers.values()))

    wiped = net.keeper(WIPED)
    votes = until(lambda: net.state(WIPED).startswith(("ready", "this keeper serves")))
    ready = votes + until(lambda: net.state(WIPED) == "ready")
    result = {
        "epochs": args.epochs, "archive MB": round(size_of(Path("backup/archive")) / 1e6, 1),
        "votes after s": votes, "ready after s": round(ready, 2), "its CPU s": cpu_seconds(wiped),
        "replays": Path(f"keeper-{WIPED}.log").read_text().count("replaying an epoch"),
        "others' peak MB before": peak_before, "and after": max(map(peak_mb, keepers.values())),
    }
    wiped.kill()
    wiped.wait()
    shutil.rmtree(data)
    began = time.monotonic()
    shelving = ["--keys", f"net/keeper-{WIPED}/keys", "--keep-epochs", "2", "--keep-openings", "2"] if args.bucket else []
    net.assay("keeper", "restore", *source, *shelving, "backup")
    return result | {"restore s": round(time.monotonic() - began, 2)}


def main() -> None:
    flags = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    flags.add_argument("assay", type=lambda path: Path(path).resolve())
    flags.add_argument("folder", type=Path)
    flags.add_argument("--epochs", type=int, default=5, help="how many are played before the wipe")
    flags.add_argument("--hosts", type=int, default=300)
    flags.add_argument("--seconds", type=int, default=2, help="the length of each phase")
    flags.add_argument("--scenario", type=Path, help=f"one with {KEEPERS} keepers and at least --epochs, in place of --hosts and --seconds")
    flags.add_argument("--hosts-program", type=lambda path: Path(path).resolve())
    flags.add_argument("--bucket", help="the URL of an empty prefix")
    flags.add_argument("--port", type=int, default=7400, help=f"the first of {2 * KEEPERS}")
    args = flags.parse_args()
    scenario = args.scenario.read_text() if args.scenario else SCENARIO.format(keepers=KEEPERS, **vars(args))
    args.folder.mkdir()
    os.chdir(args.folder)
    Path("scenario.toml").write_text(scenario)
    with ExitStack() as cleanup:
        print(json.dumps(play(args, cleanup)))


if __name__ == "__main__":
    main()
