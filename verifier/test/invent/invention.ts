// Invents a network and its logs at random. They reach what real runs seldom do: stamps that fall exactly
// on a deadline, orders and upgrades in mid-epoch, refused votes past their limits, and replaced claims.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import type { Item } from "../../src/export.js";
import { at, greatest } from "../../src/frame.js";
import { snapshotHash } from "../../src/hashes.js";
import * as hosts from "./hosts.js";
import * as keepers from "./keepers.js";
import { order, orderAtOnce, release } from "./operator.js";
import { PHASES, Reach, phaseOf, type Phase } from "./reach.js";
import { Scene, type Kind } from "./scene.js";

const FIRST_STAMP = 1_800_000_000_000n;

/** One in how many entries of a phase is the upgrade, so that it can fall anywhere in the longer ones. */
const UPGRADE_ODDS: Record<Phase, number> = {
  waiting: 1,
  challenge: 2,
  work: 20,
  sealed: 2,
  validation: 12,
  escalation: 3,
};

export interface Plan {
  seed: number;
  /** The version that the network is founded under. */
  version: number;
  /** The phase in which it is upgraded, from its second epoch on. */
  upgradeIn?: Phase;
  pruned?: boolean;
}

/** Of every ten seeds, six are upgraded, each in its own phase, one stays under rules 1, and three begin under 2. */
export function planOf(seed: number): Plan {
  const place = seed % 10;
  return { seed, version: place <= PHASES.length ? 1 : 2, upgradeIn: PHASES[place], pruned: seed % 3 === 0 };
}

export class Invention {
  readonly scene: Scene;
  readonly reach = new Reach();
  private readonly firstEpoch: bigint;
  /** The commands made so far for batches of each version. */
  private readonly posted: Kind[][] = [];

  constructor(private readonly plan: Plan) {
    this.scene = new Scene(plan.seed, plan.version, plan.pruned ?? false);
    this.firstEpoch = this.scene.books.epoch;
  }

  /** Plays the next epoch, and returns its export as this verifier would have it. `visit` sees each entry first. */
  nextExport(visit?: (entry: pb.Entry) => void): Item[] {
    const { scene } = this;
    const { books, replay } = scene;
    const entries: Item[] = [];
    while (!replay.result) {
      const entry = this.nextEntry();
      visit?.(entry);
      this.reach.watch(scene, entry, () => replay.apply(entry));
      entries.push({ case: "entry", value: entry });
    }
    const { epoch, facts, hosts, after } = replay.result;
    scene.openEpoch(after);
    return [
      {
        case: "network",
        value: { ...books.network, version: after.version, keepers: books.start.roster?.keepers ?? [] },
      },
      { case: "before", value: books.start },
      ...entries,
      { case: "epoch", value: epoch },
      ...facts.map((value): Item => ({ case: "fact", value })),
      ...hosts.map((value): Item => ({ case: "host", value })),
      { case: "after", value: after },
    ];
  }

  private nextEntry(): pb.Entry {
    const { scene } = this;
    const { books, dice } = scene;
    const version = (scene.version = this.nextVersion());
    const commands = this.commands();
    // An order with no time before it meets the phase that it was made in.
    const stamp = commands[0]?.case === "order" && books.now > 0n && dice.oneIn(2) ? books.now : this.stamp();
    const batch = { version, keeper: 1n, commands: commands.map((kind) => ({ kind })) };
    return create(pb.EntrySchema, { index: books.index + 1n, stamp, batch });
  }

  private nextVersion(): number {
    const { dice, books, replay } = this.scene;
    // Batches of keepers that are not upgraded yet may follow the upgrade.
    if (books.rules > 1) return books.start.version === 1 && dice.oneIn(8) ? 1 : 2;
    const phase = phaseOf(replay);
    if (phase !== this.plan.upgradeIn || books.epoch === this.firstEpoch) return 1;
    return dice.oneIn(UPGRADE_ODDS[phase]) ? 2 : 1;
  }

  /** Mostly multiples of 50 ms, so that stamps often fall exactly on a deadline. */
  private stamp(): bigint {
    const { dice, books, odds, replay } = this.scene;
    if (books.now === 0n) return FIRST_STAMP;
    const { dueAt, outageMs } = books.timetable;
    const gap = () =>
      dice.oneIn(replay.stage.phase === "challenge" ? 8 : 25)
        ? 31_000n
        : dice.pick([outageMs, outageMs + 1n, 300n, 400n, 500n, 2500n]);
    if (replay.stage.phase === "waiting" && dice.oneIn(3)) {
      return greatest(books.now + 1n, dueAt + dice.pick([-1n, 0n, gap()]));
    }
    if (dice.oneIn(replay.stage.phase === "challenge" ? 6 : odds.outage)) return books.now + gap();
    return books.now + (dice.oneIn(12) ? dice.pick([0n, 1n]) : 50n - (books.now % 50n));
  }

  private commands(): Kind[] {
    const { dice, books, version } = this.scene;
    const commands = this.freshCommands().filter((kind) => kind !== undefined);
    const posted = (this.posted[version] ??= []);
    posted.push(...commands);
    const repeated = posted.at(-1 - dice.below(40));
    const stale = repeated?.case === "claim" && repeated.value.epoch < books.epoch;
    return repeated && !stale && dice.oneIn(6) ? [...commands, repeated] : commands;
  }

  private freshCommands(): (Kind | undefined)[] {
    const { scene } = this;
    const { dice, books, odds } = scene;
    const { stage } = scene.replay;
    const fresh: (Kind | undefined)[] = [];
    // Phases that last only a few entries get orders more often. Those also end holds, and replace keepers
    // whose damaged shares rules 1 keep.
    const brief = stage.phase !== "work" && stage.phase !== "court";
    if (dice.oneIn(brief ? 2 : odds.order)) fresh.push(order(scene));
    const sealed = stage.phase === "sealed" || stage.phase === "court";
    if (scene.version > 1 && sealed && dice.oneIn(odds.haste)) fresh.push(orderAtOnce(scene));
    if (scene.version > 1 && dice.oneIn(odds.goodbye)) fresh.push(hosts.goodbye(scene));
    const released = stage.phase === "waiting" && books.timetable.dueAt <= books.now && dice.oneIn(4);
    if (released) fresh.push(release(scene));
    if (released || stage.phase === "challenge")
      fresh.push(keepers.share(scene, pb.Purpose.CHALLENGE, books.startHash));
    if (stage.phase === "sealed") {
      fresh.push(keepers.share(scene, pb.Purpose.SEED, snapshotHash(books.networkId, stage.seal)));
    }
    if (stage.phase === "work" && dice.oneIn(odds.claim)) {
      for (let n = 0; n < 2; n++) fresh.push(hosts.claim(scene, dice.pick(scene.hosts), dice.below(6)));
      if (dice.oneIn(odds.eager)) fresh.push(hosts.claim(scene, at(scene.hosts, 1), 8));
    }
    if (stage.phase === "court" && stage.court.trials.length > 0) {
      const { court } = stage;
      for (let n = 0; n < 2; n++) {
        if (dice.oneIn(odds.opening)) fresh.push(hosts.opening(scene, court));
        if (dice.oneIn(odds.ballot)) fresh.push(hosts.ballot(scene, court));
        if (dice.oneIn(odds.ruling) || court.isOver(2)) fresh.push(keepers.ruling(scene, court));
      }
    }
    return fresh;
  }
}
