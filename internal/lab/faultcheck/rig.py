"""Five keepers, three relays and their hosts on one machine, in network namespaces. Each keeper has its own disk."""

import contextlib
import fcntl
import json
import os
import random
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

KEEPERS = [1, 2, 3, 4, 5]
# Machines for keepers that join later.
SPARES = [6, 7, 8, 9]
# Machines are numbered too. These two hold the hosts. The operator and the readers sit on the bridge.
HOST_MACHINES = [11, 12]
RELAYS = [21, 22, 23]
CROWDS = 4
MIN_SCORE = 256
WINDOWS = ["--work", "10s", "--validation", "16s", "--escalation", "10s"]
# For each thousand hosts. The rest are honest.
ROLES = {"real": 24, "leaver": 6, "silent": 30, "vanish": 5, "late": 3, "rogue": 10}
ROLES |= {"fake": 20, "inflate": 40, "lazy": 20, "cartel": 40, "fickle": 20}
# The percentage of the first weight table that some roles hold. The whale is one honest host.
SHARES = {"cartel": 35, "fickle": 20, "honest-whale": 15}
EXT4_IOC_SHUTDOWN, DROP_UNSYNCED = 0x8004587D, 2
# The longest wait for a phase, or for the keepers to be well, before a run counts as stalled.
PATIENCE_S = 90

Command = list[str | Path]


def run(*command: str | Path, text: str | None = None) -> None:
    subprocess.run(command, input=text, text=True, check=True, stdout=subprocess.DEVNULL)


def now_us() -> int:
    return time.time_ns() // 1000


def address(machine: int) -> str:
    return f"10.211.0.{machine}"


def on(machine: int) -> Command:
    """Returns what to put before a command. `ip netns exec` would copy the mounts, and so keep disks from a remount."""
    return ["nsenter", f"--net=/run/netns/m{machine}"]


def found(folder: Path, assay: Path, hosts: int, seed: int, places: list[str]) -> dict[str, int]:
    """Writes a network's folder, and returns each host's score. The places are the last arguments of `assay init`."""
    draw = random.Random(seed)
    roles = [role for role, share in ROLES.items() for _ in range(max(1, share * hosts // 1000))]
    roles += ["honest"] * (hosts - len(roles) - 1)
    scores = {f"{role}-{i}": int(MIN_SCORE * min(draw.paretovariate(1.5), 50)) for i, role in enumerate(roles)}
    scores["honest-whale"] = 0
    groups = {role: [name for name in scores if name.startswith(role)] for role in SHARES}
    rest = sum(score for name, score in scores.items() if not name.startswith(tuple(SHARES)))
    for role, names in groups.items():
        scores |= dict.fromkeys(names, rest * SHARES[role] // (100 - sum(SHARES.values())) // len(names))
    for part in ("history", "logs", "calls"):  # the last is for the crowd of a release before version 5
        (folder / part).mkdir(parents=True)
    rows = "".join(f"{name},{score},1000000000\n" for name, score in scores.items())
    (folder / "hosts.csv").write_text("name,weight,balance\n" + rows)
    settings = [*WINDOWS, "--cost", "4", "--min-score", str(MIN_SCORE), "--period", "1s"]
    run(assay, "init", "--deal", "--dir", folder, "--hosts", folder / "hosts.csv", *settings, *places)
    return scores


class Node:
    """A process whose standard error goes through a pipe, so that its log can be blocked."""

    def __init__(self, folder: Path, name: str, machine: int, program: str, arguments: Command) -> None:
        self.name, self.machine, self.program, self.arguments = name, machine, program, arguments
        self.process: subprocess.Popen[bytes] | None = None
        self.build: Path | None = None
        source, self.log = os.pipe()
        with open(folder / "logs" / f"{name}.log", "ab") as log:
            self.log_reader = subprocess.Popen(["cat"], stdin=source, stdout=log)
        os.close(source)

    def start(self, build: Path) -> None:
        self.build = build
        command: Command = [*on(self.machine), build / self.program, *self.arguments]
        self.process = subprocess.Popen(command, stdout=self.log, stderr=self.log, env=os.environ | {"GOMAXPROCS": "3"})

    def send(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def exit_code(self) -> int | None:
        return self.process.poll() if self.process else None

    def reap(self) -> None:
        process, self.process = self.process, None
        if process:
            process.wait(PATIENCE_S)


class Disk:
    """An ext4 file system in a file."""

    def __init__(self, image: Path, path: Path) -> None:
        self.image, self.path, self.data = image, path, path / "data"
        path.mkdir()
        run("mkfs.ext4", "-q", "-m", "0", image, "2G")
        run("mount", "-o", "loop", image, path)

    def own(self) -> Path:
        """Returns the mount point, and never a folder of the machine's own file system."""
        if not self.path.is_mount():
            raise RuntimeError(f"{self.path} is not mounted")
        return self.path

    def cut_power(self) -> None:
        """Drops all that is not synced. Every later write fails."""
        folder = os.open(self.own(), os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", DROP_UNSYNCED))
        os.close(folder)

    def remount(self) -> None:
        run("umount", self.own())
        run("mount", "-o", "loop", self.image, self.path)


class Rig:
    """It must be made inside new network and mount namespaces, which take all of it with them when they end."""

    def __init__(self, folder: Path, build: Path, hosts: int, seed: int) -> None:
        self.folder, self.build, self.draw = folder, build, random.Random(seed)
        self.epoch, self.phase, self.leader = 0, "", 1
        self.began = time.time()
        scores = found(folder, build / "assay", hosts, seed, [f"{address(k)}:7400" for k in KEEPERS])
        self.network: Command = ["--network", folder / "network.json"]
        self.wire()
        self.images = folder / "images"
        self.images.mkdir()
        run("mount", "-t", "tmpfs", "images", self.images)
        self.disks: dict[int, Disk] = {}
        self.keepers: dict[int, Node] = {}
        self.spares = iter(SPARES)
        for k in KEEPERS:
            home = folder / f"keeper-{k}"
            self.place_keeper(k, k, home, [*self.own_network(home), "--genesis", folder / "genesis.bin"])
        self.relays: list[Node] = []
        self.hosts: list[Node] = []
        for part in range(CROWDS):
            arguments: Command = ["--dir", folder, "--part", str(part), "--parts", str(CROWDS)]
            self.hosts.append(Node(folder, f"crowd-{part}", HOST_MACHINES[part % 2], "crowd", arguments))
        for i, (name, score) in enumerate(scores.items()):
            if name.startswith(("real-", "leaver-")):
                home = folder / "hosts" / name
                arguments = ["host", *self.own_network(home), "--dir", home, "--cores", "1"]
                arguments += ["--max-score", str(score)]
                self.hosts.append(Node(folder, name, HOST_MACHINES[i % 2], "assay", arguments))

    def place_keeper(self, k: int, machine: int, home: Path, files: Command) -> None:
        """Gives a keeper that has its folder a disk and a clock of its own. It is not started."""
        disk = self.disks[k] = Disk(self.images / f"{k}.ext4", self.folder / f"disk-{k}")
        if (home / "data").exists():  # only the first keepers are given one
            run("mv", home / "data", disk.data)
        run("sync", "-f", disk.own())
        self.set_clock(k, 0)
        arguments: Command = ["keeper", "--config", home / "keeper.toml", "--data", disk.data, *files]
        arguments += ["--clock-offset-file", self.folder / f"clock-{k}"]
        self.keepers[k] = Node(self.folder, f"keeper-{k}", machine, "assay", arguments)

    def set_clock(self, k: int, ahead_s: int) -> None:
        draft = self.folder / "clock-draft"
        draft.write_text(f"{ahead_s}s")
        draft.replace(self.folder / f"clock-{k}")

    def invite(self, *change: str) -> int:
        """Sets up a keeper by `assay keepers add` or `replace`, and returns its ID. It is not started."""
        machine = next(self.spares)
        home, place = self.folder / f"spare-{machine}", f"{address(machine)}:7400"
        command: Command = [*on(machine), self.build / "assay", "keeper", "init", "--dir", home, place]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as waiting:
            try:
                self.change_keepers(*change, next(iter(waiting.stdout or [])).strip())
                waiting.wait(PATIENCE_S)
            finally:
                waiting.kill()
        roster = json.loads((home / "network.json").read_text())["keepers"]
        k = next(int(keeper["id"]) for keeper in roster if keeper["address"] == place)
        self.place_keeper(k, machine, home, [])
        return k

    def change_keepers(self, *change: str) -> None:
        self.note(f"assay keepers {' '.join(word[:12] for word in change)}")
        run(self.build / "assay", "keepers", *change, *self.network)

    @contextlib.contextmanager
    def same_operator_key(self) -> Iterator[None]:
        """Keeps `watch` from replacing the operator's key, which would cancel a change of keepers or relays."""
        with open(self.folder / "operator.turn", "w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            yield

    def own_network(self, home: Path) -> Command:
        """Gives a node its own copy of the network file, so that it learns nothing from the operator's."""
        run("cp", self.folder / "network.json", home)
        return ["--network", home / "network.json"]

    def add_relays(self) -> None:
        with self.same_operator_key():
            run(self.build / "assay", "relays", "add", *self.network, *[f"{address(m)}:7400" for m in RELAYS])
        listed = json.loads((self.folder / "network.json").read_text())["relays"]["relays"]
        for machine in RELAYS:
            number = next(relay["id"] for relay in listed if relay["address"] == f"{address(machine)}:7400")
            home = self.folder / f"relay-{number}"
            arguments: Command = ["relay", *self.own_network(home), "--keys", home, "--memory", "2GiB"]
            self.relays.append(Node(self.folder, f"relay-{number}", machine, "assay", arguments))
            self.relays[-1].start(self.build)

    def wire(self) -> None:
        Path("/run/netns").mkdir(exist_ok=True)
        run("mount", "-t", "tmpfs", "netns", "/run/netns")
        script = ["link set lo up", "link add hub type bridge", "link set hub up"]
        script += [f"addr add {address(100)}/24 dev hub"]
        for m in KEEPERS + SPARES + HOST_MACHINES + RELAYS:
            script += [f"netns add m{m}", f"link add v{m} type veth peer name eth0 netns m{m}"]
            script += [f"link set v{m} master hub up"]
        run("ip", "-batch", "-", text="\n".join(script))
        for m in KEEPERS + SPARES + HOST_MACHINES + RELAYS:
            script = ["link set lo up", f"addr add {address(m)}/24 dev eth0", "link set eth0 up"]
            run(*on(m), "ip", "-batch", "-", text="\n".join(script))

    def note(self, what: str, broken: bool = False, keeps_places: bool = False, no_quorum_since_us: int = 0) -> None:
        """Adds a fault to the history or, if the network stalled or a process ended by itself, a breach."""
        print(f"{time.time() - self.began:6.1f} epoch {self.epoch} {self.phase}: {what}", flush=True)
        end = now_us()
        start = no_quorum_since_us or end
        event: dict[str, object] = {"at_us": start, "took_us": end - start, "epoch": self.epoch}
        if broken:
            event["breach"] = {"promise": "progress", "what": what}
        else:
            event["fault"] = {"what": what, "keeps_places": keeps_places, "no_quorum": no_quorum_since_us > 0}
        with open(self.folder / "history" / "faults.jsonl", "a") as out:
            print(json.dumps(event), file=out)

    def follow(self, lines: Iterable[str]) -> None:
        """Keeps up with what the watch command prints."""

        def read() -> None:
            for line in lines:
                epoch, self.phase, leader = line.split()
                self.epoch, self.leader = int(epoch), int(leader) or self.leader

        threading.Thread(target=read, daemon=True).start()

    def reach(self, phase: str, delay: float) -> None:
        """Waits for a phase to begin anew, and then for a delay."""
        give_up = time.time() + PATIENCE_S
        for wanted in (False, True):
            while (self.phase == phase) != wanted:
                if time.time() > give_up:
                    raise TimeoutError(f"no {phase} phase began in {PATIENCE_S} s")
                time.sleep(0.01)
        time.sleep(delay)

    def await_health(self) -> None:
        run(self.build / "assay", "status", *self.network, "--wait", f"{PATIENCE_S}s")

    def leader_first(self) -> list[int]:
        leader = self.leader
        others = [k for k in self.keepers if k != leader]
        return [leader, *self.draw.sample(others, len(others))]

    def stop(self, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> None:
        """Ends nodes at the same moment. None may have ended by itself."""
        for node in nodes:
            if (code := node.exit_code()) is not None:
                # While a host is down, `assay host leave` takes its folder over, and the host cannot start.
                locked_out = node.name.startswith("leaver-") and code == 2
                self.note(f"{node.name} had exited with code {code}", broken=not locked_out)
            node.send(number)
        for node in nodes:
            node.reap()

    @contextlib.contextmanager
    def without_quorum(self) -> Iterator[None]:
        """Tells the judge that nothing may be confirmed for this long."""
        since = now_us()
        yield
        self.note("a quorum may return", no_quorum_since_us=since)
