#!/usr/bin/env python3
"""Plays a plan of faults against real processes, and judges the record. See README.md."""

import argparse
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from plans import PLANS
from rig import PATIENCE_S, Command, Rig, found, run

INSIDE = "FAULT_CHECK_INSIDE"
LEAVE_EVERY_S = 15


def send_leavers_away(rig: Rig, assay: Path) -> None:
    """Runs `assay host leave` beside one running host after another."""
    for node in [node for node in rig.hosts if node.name.startswith("leaver-")]:
        time.sleep(LEAVE_EVERY_S)
        # An older host would not notice.
        while not node.process or node.build != assay.parent:
            time.sleep(1)
        with open(rig.folder / "logs" / f"{node.name}-leave.log", "wb") as log:
            command: Command = [assay, "host", "leave", *rig.network, "--dir", rig.folder / "hosts" / node.name]
            subprocess.Popen(command, stdout=log, stderr=log)


def play(options: argparse.Namespace) -> None:
    build: Path = options.build
    rig = Rig(options.dir, options.old or build, options.hosts, options.seed)
    for node in rig.keepers.values():
        node.start(rig.build)
    rig.await_health()
    if not options.old:
        rig.add_relays()
    for node in rig.hosts:
        node.start(rig.build)
    command: Command = [build / "watch", "--dir", rig.folder, f"--modules={options.modules}"]
    watch = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    rig.follow(watch.stdout or [])
    time.sleep(2)  # for the hosts to connect
    run(rig.build / "assay", "release", *rig.network)
    threading.Thread(target=send_leavers_away, args=(rig, build / "assay"), daemon=True).start()
    try:
        PLANS[options.plan](rig, build)
        rig.note("the faults are over")
        rig.await_health()
    except (TimeoutError, subprocess.CalledProcessError) as error:
        rig.note(f"the plan stalled: {error}", broken=True)
    watch.terminate()
    try:
        watch.wait(3 * PATIENCE_S)
    except subprocess.TimeoutExpired:
        rig.note("the last epoch did not settle", broken=True)
    rig.stop([*rig.keepers.values(), *rig.relays, *rig.hosts])


def main() -> int:
    def path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", choices=[*PLANS, "prepare"])
    parser.add_argument("dir", type=path, help="a new folder for the run")
    parser.add_argument("--build", type=path, required=True, help="a folder made by ./build")
    parser.add_argument("--old", type=path, help="for an upgrade, the same for the last release")
    parser.add_argument("--modules", action="store_true", help="change the puzzle to sound and broken modules in turn")
    parser.add_argument("--hosts", type=int, default=300)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keepers", nargs="+", metavar="HOST:PORT", help="for prepare, which only writes the folder")
    parser.add_argument("--relays", nargs="+", default=[], metavar="HOST:PORT", help="for prepare")
    options = parser.parse_args()
    if options.plan.startswith("upgrade") and not options.old:
        parser.error("an upgrade needs --old")
    if options.plan == "prepare":
        if not options.keepers:
            parser.error("prepare needs --keepers")
        places = [*options.keepers, *[f"--relay={relay}" for relay in options.relays]]
        found(options.dir, (options.old or options.build) / "assay", options.hosts, options.seed, places)
        return 0
    if os.getpid() == 1 and INSIDE in os.environ:
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # process 1 would ignore it
        play(options)
        return 0
    # The namespaces keep all traffic, mounts and processes apart from the machine's, and end with the run.
    namespaces = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
    played = subprocess.call([*namespaces, sys.executable, "-B", *sys.argv], env=os.environ | {INSIDE: "1"})
    return subprocess.call([options.build / "judge", "check", options.dir]) or played


if __name__ == "__main__":
    sys.exit(main())
