"""Which faults come when. A delay of up to 4 s into validation meets openings in flight, and up to 6 s votes."""

import signal
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, ExitStack, suppress
from pathlib import Path
from subprocess import CalledProcessError
from time import sleep

from faults import copy_disk, disk_full, disk_hung, disk_replaced, power_cut
from faults import clocks_off, dropped, end, killed, log_blocked, paused, throttled
from rig import HOST_MACHINES, KEEPERS, PATIENCE_S, RELAYS, Command, Node, Rig, run

Plan = Callable[[Rig, Path], None]
VOUCH_TRIES = 3
ELECTION_LIMIT_S = 30
DAY_S = 86400
# Time for `watch` to replace the operator's key.
HANDOVER_S = 3


def keepers(rig: Rig, count: int) -> list[Node]:
    """Returns the leader and some others."""
    return [rig.keepers[k] for k in rig.leader_first()[:count]]


def some_hosts(rig: Rig) -> list[Node]:
    return rig.draw.sample(rig.hosts, len(rig.hosts) // 2)


def calm(rig: Rig, _: Path) -> None:
    for _epoch in range(2):
        rig.reach("validation", 0)


def processes(rig: Rig, _: Path) -> None:
    rig.reach("validation", 2)
    with killed(rig, keepers(rig, 1)):
        sleep(2)
    with paused(rig, keepers(rig, 1)):
        sleep(4)
    rig.reach("work", 8.5)
    with killed(rig, keepers(rig, 2)):
        sleep(4)
    rig.reach("validation", 2)
    with power_cut(rig, KEEPERS), rig.without_quorum():
        sleep(3)
    rig.reach("validation", 1)
    with paused(rig, keepers(rig, 3)), rig.without_quorum():
        sleep(6)
    with log_blocked(rig, keepers(rig, 5) + rig.hosts):
        rig.reach("validation", 1)
        with throttled(rig, keepers(rig, 1)):
            sleep(12)
    rig.reach("work", 9.5)
    with killed(rig, some_hosts(rig)):
        sleep(2)
    sleep(2)
    with killed(rig, rig.hosts):
        sleep(1)
    rig.reach("work", 9.5)
    with paused(rig, some_hosts(rig)):
        rig.reach("work", 1)


def peaks(rig: Rig, _: Path) -> None:
    """Keepers fail in the thick of the openings and ballots."""
    rig.reach("validation", 0)
    with power_cut(rig, rig.leader_first()[:2]):
        sleep(2)
    rig.await_health()
    with paused(rig, keepers(rig, 1)):
        sleep(4)
    rig.reach("validation", 0.1)
    with dropped(rig, [rig.leader], KEEPERS, both_ways=False):
        sleep(3)
    with dropped(rig, KEEPERS, [rig.leader], both_ways=False):
        sleep(3)
    rig.reach("validation", 6)  # the epoch in which the fickle are silent has no outage
    with killed(rig, rig.hosts):
        pass
    rig.reach("validation", 1)
    with power_cut(rig, KEEPERS), rig.without_quorum():
        sleep(1)
    rig.reach("validation", 1)
    a, b, c, d, e = rig.leader_first()
    with dropped(rig, [a, b], [c, d, e]), dropped(rig, [c, d], [e]), rig.without_quorum():
        sleep(4)
    with killed(rig, rig.relays):
        sleep(1)


def relays(rig: Rig, _: Path) -> None:
    """Relays fail, but never all of them for long."""
    rig.note("only relays fail", keeps_places=True)
    first, second, _third = rig.relays
    rig.reach("validation", 0)
    with killed(rig, [first, second]):
        sleep(3)
    rig.reach("work", 8)
    with paused(rig, [first]):
        rig.reach("validation", 8)
    rig.reach("validation", 0)
    with dropped(rig, [second.machine], KEEPERS), dropped(rig, [first.machine], HOST_MACHINES, both_ways=False):
        sleep(10)
    rig.reach("validation", 1)
    with killed(rig, rig.relays):
        sleep(1)


def elections(rig: Rig, _: Path) -> None:
    """The leader is paused just as the last one restarts, so all three keepers that have caught up must agree."""
    for _epoch in range(5):
        rig.reach("validation", 1)
        for _again in range(2):
            with killed(rig, keepers(rig, 1)):
                sleep(2)
            leader, began = rig.leader, time.time()
            with paused(rig, [rig.keepers[leader]]):
                while rig.leader == leader and time.time() < began + ELECTION_LIMIT_S:
                    sleep(0.01)
                rig.note(f"the election took {time.time() - began:.1f} s", broken=rig.leader == leader)
            rig.await_health()


def network(rig: Rig, _: Path) -> None:
    rig.reach("validation", 1)
    with dropped(rig, [rig.leader], KEEPERS):
        sleep(8)
    rig.reach("validation", 1)
    with dropped(rig, [rig.leader], KEEPERS, both_ways=False):
        sleep(4)
    with dropped(rig, KEEPERS, [rig.leader], both_ways=False):
        sleep(4)
    rig.reach("validation", 2)
    a, b, c, d, e = rig.leader_first()
    with dropped(rig, [a, b], [c, d, e]), dropped(rig, [c, d], [e]), rig.without_quorum():
        sleep(8)
    rig.reach("work", 8)
    a, b, c, d, e = rig.leader_first()
    with dropped(rig, [a, b], [d, e]):  # c alone hears both sides
        sleep(10)
    rig.reach("work", 9)
    with dropped(rig, KEEPERS, KEEPERS + RELAYS + HOST_MACHINES, percent=20):
        sleep(12)
    rig.reach("work", 9.5)
    with dropped(rig, HOST_MACHINES, KEEPERS + RELAYS):
        rig.reach("work", 1)
    rig.reach("escalation", 3)


def forgetful_majority(rig: Rig, old_copy: bool) -> None:
    """Three keepers commit alone and die. One returns without those entries, to the two that never had them."""
    a, b, c, d, e = rig.leader_first()
    copy = copy_disk(rig, c) if old_copy else None
    rig.reach("validation", 0)
    with ExitStack() as down:
        with dropped(rig, [d, e], [a, b, c]):
            sleep(3)
            down.enter_context(killed(rig, [rig.keepers[a], rig.keepers[b]]))
            with disk_replaced(rig, c, copy):
                pass
        with rig.without_quorum():
            sleep(8)
    rig.await_health()


def lose_disks(rig: Rig, first: int, second: int) -> None:
    with disk_replaced(rig, first, None), disk_replaced(rig, second, None):
        pass
    rig.await_health()


def disks(rig: Rig, _: Path) -> None:
    rig.reach("validation", 0)
    with disk_full(rig, rig.leader):
        sleep(5)
    rig.await_health()
    leader = rig.leader
    copy = copy_disk(rig, leader)
    rig.reach("validation", 3)
    with disk_replaced(rig, leader, copy):
        pass
    rig.await_health()
    rig.reach("validation", 1)
    # Every disk is lost in one epoch, two at a time, and two more while its proofs are being gathered.
    a, b, c, d, e = rig.leader_first()
    for pair in ((a, b), (c, d), (e, a)):
        lose_disks(rig, *pair)
    rig.reach("work", 0)
    lose_disks(rig, *rig.leader_first()[:2])
    rig.reach("validation", 1)
    with disk_hung(rig, rig.leader):
        sleep(12)
    rig.await_health()
    forgetful_majority(rig, old_copy=True)
    forgetful_majority(rig, old_copy=False)


def vouch(rig: Rig, keeper: int) -> None:
    """Repeats the command if it fails, as its error advises, and notes each failure."""
    for _ in range(VOUCH_TRIES):
        with suppress(CalledProcessError):
            return run(rig.build / "assay", "vouch", *rig.network, "--keeper", str(keeper))
        rig.note(f"the vouch for keeper-{keeper} failed")
    raise TimeoutError(f"keeper-{keeper} takes no vouch")


def repairs(rig: Rig, build: Path) -> None:
    """What the docs tell an operator to do, and hosts that lose or damage their outputs."""
    assay = build / "assay"

    def settings(keeper: int) -> Command:
        return ["--config", rig.folder / f"keeper-{keeper}" / "keeper.toml", "--data", rig.disks[keeper].data]

    rig.reach("validation", 2)
    a, b, c, d, e = rig.leader_first()
    with power_cut(rig, [a, b]):
        with power_cut(rig, [c, d, e]):
            pass
        with rig.without_quorum():
            sleep(6)
        for k in (c, d, e):
            vouch(rig, k)
        rig.reach("work", 1)
    rig.await_health()
    run(assay, "keeper", "backup", *settings(a), rig.folder / "backup")
    rig.reach("validation", 0.5)
    for k in KEEPERS:
        with killed(rig, [rig.keepers[k]], signal.SIGTERM):
            pass
        rig.await_health()
    rig.reach("validation", 2)
    with disk_replaced(rig, leader := rig.leader, None):
        run(assay, "keeper", "restore", *settings(leader), rig.folder / "backup")
    rig.await_health()
    rig.reach("work", 9.5)
    with killed(rig, rig.hosts):
        rig.note("delete or damage the hosts' outputs")
        for i, outputs in enumerate(rig.folder.glob("hosts/*/outputs")):
            if i % 2:
                outputs.unlink()
            else:
                outputs.write_bytes(outputs.read_bytes()[:-1024] + bytes(1024))
        sleep(1)
    rig.reach("work", 1)


def outages(rig: Rig, _: Path) -> None:
    """Only the whole record fails, so no running honest host may lose its place in the table."""
    rig.note("only outages follow", keeps_places=True)
    for phase, delay, length in (("work", 9.5, 8), ("validation", 0, 35), ("escalation", 1, 8)):
        rig.reach(phase, delay)
        with dropped(rig, KEEPERS, KEEPERS + RELAYS + HOST_MACHINES), rig.without_quorum():
            sleep(length)
    for phase, delay, length in (("work", 9, 1), ("validation", 0, 12)):
        rig.reach(phase, delay)
        with power_cut(rig, KEEPERS), rig.without_quorum():
            sleep(length)
    rig.reach("validation", 0)
    with paused(rig, keepers(rig, 5)), rig.without_quorum():
        sleep(25)
    rig.reach("work", 1)  # an epoch that committees can decide


def clocks(rig: Rig, _: Path) -> None:
    """A minority of clocks is wrong, the leader's among them. That may cost no honest host anything."""
    rig.note("only a minority of clocks is wrong", keeps_places=True)
    for phase, delay, ahead_s in (("work", 5, DAY_S), ("validation", 0, 20), ("validation", 0, -DAY_S)):
        rig.reach(phase, delay)
        with clocks_off(rig, rig.leader_first()[:2], ahead_s):
            sleep(8)
        rig.await_health()
    rig.reach("validation", 0)
    fast, slow, *_right = rig.leader_first()
    with clocks_off(rig, [fast], DAY_S), clocks_off(rig, [slow], -20):
        with killed(rig, [rig.keepers[fast], rig.keepers[slow]]):
            pass
        rig.reach("work", 1)


def retire(rig: Rig, keeper: int) -> None:
    """Stops a keeper that has left, once the docs allow it."""
    rig.await_health()
    end(rig.keepers.pop(keeper))


def members(rig: Rig, _: Path) -> None:
    """Keepers are replaced, removed and added in the thick of the openings, while others fail. Five remain."""
    with rig.same_operator_key():
        rig.reach("work", 6)
        leaving, *staying = rig.leader_first()
        new = rig.invite("replace", str(leaving))
        with power_cut(rig, staying[:2]):  # before the newcomer has started
            rig.reach("work", 1)
        rig.reach("validation", 0)
        rig.keepers[new].start(rig.build)
        sleep(1)
        with power_cut(rig, [new, leaving]):
            sleep(2)
        retire(rig, leaving)
    sleep(HANDOVER_S)
    with rig.same_operator_key():
        never = rig.invite("add")
        del rig.keepers[never]
        rig.reach("validation", 0)
        rig.change_keepers("remove", str(never))
        rig.await_health()
        rig.reach("validation", 0)
        rig.change_keepers("remove", str(leaving := rig.leader))
        retire(rig, leaving)
        rig.keepers[rig.invite("add")].start(rig.build)
        with power_cut(rig, list(rig.keepers)), rig.without_quorum():
            sleep(1)
        rig.await_health()
        rig.reach("validation", 0.5)
        end(rig.keepers.pop(gone := rig.leader))
        rig.keepers[rig.invite("replace", str(gone))].start(rig.build)
        rig.await_health()


def six(rig: Rig, _: Path) -> None:
    """Five keepers grow to six, which then meet all that the manual says six bear, and each of its repairs."""

    def join(*change: str) -> None:
        with rig.same_operator_key():
            rig.keepers[rig.invite(*change)].start(rig.build)
            rig.await_health()

    rig.reach("validation", 0)
    join("add")
    rig.reach("validation", 0)
    leader, neighbour, *_others = rig.leader_first()
    with power_cut(rig, [leader, neighbour]):  # a site
        rig.reach("work", 1)
    rig.await_health()
    rig.reach("validation", 0)
    join("replace", str(leaving := rig.leader))
    retire(rig, leaving)
    rig.reach("validation", 0.5)
    lose_disks(rig, *rig.leader_first()[:2])

    # Four commit alone and die. Two return without those entries, to the two that never had them.
    a, b, c, d, e, f = rig.leader_first()
    copies = copy_disk(rig, c), copy_disk(rig, d)
    rig.reach("validation", 0)
    with ExitStack() as down:
        with dropped(rig, [e, f], [a, b, c, d]):
            sleep(3)
            down.enter_context(killed(rig, [rig.keepers[a], rig.keepers[b]]))
            with disk_replaced(rig, c, copies[0]), disk_replaced(rig, d, copies[1]):
                pass
        with rig.without_quorum():
            sleep(8)
    rig.await_health()

    rig.reach("validation", 2)
    a, b, *returning = rig.leader_first()
    with power_cut(rig, [a, b]):
        with power_cut(rig, returning):
            pass
        with rig.without_quorum():
            sleep(6)
        for k in returning:
            vouch(rig, k)
        rig.reach("work", 1)
    rig.await_health()

    rig.reach("validation", 0)
    with rig.same_operator_key():
        rig.change_keepers("remove", "--wait", f"{PATIENCE_S}s", str(leaving := rig.leader))
        retire(rig, leaving)
    join("add")


def mixed(rig: Rig, _: Path) -> None:
    """Rounds of five overlapping faults, drawn from the seed. At most one disk is old or empty at a time."""
    until, draw = time.time() + 200, rig.draw
    while time.time() < until:
        a, b, c, d, e = rig.leader_first()
        x, y, z = draw.sample([a, b, c], 3)
        copy = copy_disk(rig, x)
        sleep(draw.uniform(1, 8))
        hosts, slowed, relay = some_hosts(rig), [rig.keepers[y]], draw.choice(rig.relays)
        choices: list[list[AbstractContextManager[None]]] = [
            [disk_replaced(rig, x, copy), disk_replaced(rig, x, None), disk_full(rig, x), disk_hung(rig, x)],
            [power_cut(rig, [y]), power_cut(rig, [y, z]), paused(rig, slowed), throttled(rig, slowed)],
            [dropped(rig, [a, d], [b, c, e]), dropped(rig, [d], KEEPERS, both_ways=False),
             dropped(rig, [e], RELAYS + HOST_MACHINES), dropped(rig, KEEPERS, KEEPERS, percent=15)],
            [killed(rig, hosts), paused(rig, hosts), throttled(rig, hosts), log_blocked(rig, hosts)],
            [killed(rig, [relay]), paused(rig, [relay]), dropped(rig, [relay.machine], KEEPERS, both_ways=False)],
        ]
        with ExitStack() as faults:
            for kind in draw.sample(choices, len(choices)):
                faults.enter_context(draw.choice(kind))
                faults.callback(sleep, draw.uniform(0, 1))
                sleep(draw.uniform(0, 3))
        rig.await_health()
        run("rm", "-rf", copy)


def upgrade(phase: str, delay: float, stop: signal.Signals) -> Plan:
    """The last release plays one epoch and part of another. Half the host processes are upgraded an epoch late."""

    def plan(rig: Rig, new: Path) -> None:
        rig.reach("escalation", 0)
        rig.reach(phase, delay)
        rig.note(f"upgrade, with {stop.name}")
        prompt, tardy = rig.hosts[::2], rig.hosts[1::2]
        rig.stop(keepers(rig, 5) + prompt, stop)
        rig.build = new
        for node in keepers(rig, 5) + prompt:
            node.start(new)
        rig.await_health()
        rig.add_relays()
        sleep(2)
        with power_cut(rig, [rig.leader]):
            sleep(1)
        rig.await_health()
        with disk_replaced(rig, rig.leader, None):
            pass
        rig.reach("work", 1)
        with killed(rig, tardy):
            pass
        rig.reach("validation", 2)
        with power_cut(rig, KEEPERS):
            sleep(1)

    return plan


PLANS: dict[str, Plan] = {
    plan.__name__: plan
    for plan in (calm, peaks, relays, processes, elections, network, disks, repairs, outages, clocks, members, six, mixed)
}
PLANS["upgrade-in-work"] = upgrade("work", 8, signal.SIGKILL)
PLANS["upgrade-at-seal"] = upgrade("validation", 0, signal.SIGKILL)
PLANS["upgrade-in-votes"] = upgrade("validation", 3, signal.SIGKILL)
PLANS["upgrade-in-escalation"] = upgrade("escalation", 2, signal.SIGTERM)
