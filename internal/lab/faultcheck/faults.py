"""The faults. Each lasts as long as its `with` block."""

import itertools
import os
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from rig import Node, Rig, address, on, run

Fault = Iterator[None]
serial = itertools.count()


def names(nodes: list[Node]) -> str:
    return ", ".join(node.name for node in nodes) if len(nodes) < 6 else f"{len(nodes)} processes"


@contextmanager
def killed(rig: Rig, nodes: list[Node], number: signal.Signals = signal.SIGKILL) -> Fault:
    rig.note(f"{number.name} for {names(nodes)}")
    rig.stop(nodes, number)
    yield
    for node in nodes:
        node.start(rig.build)


@contextmanager
def paused(rig: Rig, nodes: list[Node]) -> Fault:
    rig.note(f"pause {names(nodes)}")
    for node in nodes:
        node.send(signal.SIGSTOP)
    yield
    for node in nodes:
        node.send(signal.SIGCONT)


@contextmanager
def throttled(rig: Rig, nodes: list[Node]) -> Fault:
    """The nodes run for 10 ms in every 200."""
    rig.note(f"throttle {names(nodes)}")
    over = threading.Event()

    def cycle() -> None:
        while not over.is_set():
            for number, length in ((signal.SIGSTOP, 0.19), (signal.SIGCONT, 0.01)):
                for node in nodes:
                    node.send(number)
                time.sleep(length)

    thread = threading.Thread(target=cycle, daemon=True)
    thread.start()
    yield
    over.set()
    thread.join()


@contextmanager
def log_blocked(rig: Rig, nodes: list[Node]) -> Fault:
    rig.note(f"block the log of {names(nodes)}")
    for node in nodes:
        node.log_reader.send_signal(signal.SIGSTOP)
        # Opened anew, so that the node's own end of the pipe still blocks.
        pipe = os.open(f"/proc/self/fd/{node.log}", os.O_WRONLY | os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while True:
                os.write(pipe, b"\n" * 64)
        os.close(pipe)
    yield
    for node in nodes:
        node.log_reader.send_signal(signal.SIGCONT)


@contextmanager
def dropped(rig: Rig, sources: list[int], sinks: list[int], both_ways: bool = True, percent: int = 100) -> Fault:
    """Packets between machines vanish."""
    rig.note(f"drop {percent}% of {sources} {'<' * both_ways}-> {sinks}")
    table = f"cut{next(serial)}"
    links = {(a, b) for a in sources for b in sinks if a != b}
    if both_ways:
        links |= {(b, a) for a, b in links}
    machines = {b for _, b in links}
    chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
    for m in machines:
        senders = ", ".join(address(a) for a, b in links if b == m)
        chain = f"type filter hook input priority 0; ip saddr {{ {senders} }} {chance} drop;"
        run(*on(m), "nft", "-f", "-", text=f"table ip {table} {{\nchain c {{ {chain} }}\n}}\n")
    yield
    for m in machines:
        run(*on(m), "nft", "delete", "table", "ip", table)


@contextmanager
def clocks_off(rig: Rig, keepers: list[int], ahead_s: int) -> Fault:
    rig.note(f"move the clocks of keepers {keepers} by {ahead_s} s")
    for k in keepers:
        rig.set_clock(k, ahead_s)
    yield
    for k in keepers:
        rig.set_clock(k, 0)


@contextmanager
def power_cut(rig: Rig, keepers: list[int]) -> Fault:
    nodes = [rig.keepers[k] for k in keepers]
    with killed(rig, nodes):
        for k in keepers:
            rig.disks[k].cut_power()
        rig.note("drop their unsynced writes")
        for k in keepers:
            rig.disks[k].remount()
        yield


def copy_disk(rig: Rig, keeper: int) -> Path:
    """Takes a snapshot of a running keeper's data folder."""
    copy = rig.images / f"copy-{next(serial)}"
    with paused(rig, [rig.keepers[keeper]]):
        time.sleep(0.05)
        run("cp", "-a", rig.disks[keeper].data, copy)
    return copy


@contextmanager
def disk_replaced(rig: Rig, keeper: int, copy: Path | None) -> Fault:
    """The keeper is down, and comes back with an old copy of its data, or with none."""
    with killed(rig, [rig.keepers[keeper]]):
        rig.note(f"give keeper-{keeper} {'an old' if copy else 'an empty'} disk")
        shutil.rmtree(rig.disks[keeper].data)
        if copy:
            run("mv", copy, rig.disks[keeper].data)
            run("sync", "-f", rig.disks[keeper].data)
        yield


def end(node: Node) -> int | None:
    """Kills a node that may have exited, and returns its exit code if it had."""
    code = node.exit_code()
    node.send(signal.SIGKILL)
    node.reap()
    return code


@contextmanager
def disk_full(rig: Rig, keeper: int) -> Fault:
    """The keeper should exit. It is started on the full disk, and again once there is room."""
    rig.note(f"fill the disk of keeper-{keeper}")
    filler, node = rig.disks[keeper].own() / "filler", rig.keepers[keeper]
    with open(filler, "wb") as file:
        size = 0
        for step in (1 << 26, 1 << 20, 1 << 12):
            with suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
    yield
    first = end(node)
    node.start(rig.build)
    time.sleep(2)
    rig.note(f"on the full disk, keeper-{keeper} exited with {first}, then with {end(node)}")
    filler.unlink()
    node.start(rig.build)


@contextmanager
def disk_hung(rig: Rig, keeper: int) -> Fault:
    rig.note(f"freeze the disk of keeper-{keeper}")
    run("fsfreeze", "--freeze", rig.disks[keeper].own())
    try:
        yield
    finally:
        run("fsfreeze", "--unfreeze", rig.disks[keeper].own())
