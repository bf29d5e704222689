// Invents a network and its logs at random. They reach what real runs seldom do: stamps that fall exactly
// on a deadline, orders and upgrades in mid-epoch, refused votes past their limits, and replaced claims.
import { clone, create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { SIGNED_BATCHES } from "../../src/batches.js";
import { Court } from "../../src/court.js";
import type { Item } from "../../src/export.js";
import { EMPTY, at, greatest } from "../../src/frame.js";
import { snapshotHash } from "../../src/hashes.js";
import type { AnyCourt } from "../../src/replay.js";
import { Court as OldCourt } from "../../src/rules2/court.js";
import { inheritVotes } from "../../src/upgrade.js";
import { backup, batchSigner, closing, heartbeat, someSigner } from "./batches.js";
import type { Signer } from "./cast.js";
import { confirmation } from "./dealings.js";
import * as hosts from "./hosts.js";
import * as keepers from "./keepers.js";
import { Keyring } from "./keyring.js";
import { Market } from "./market.js";
import { Notes } from "./notes.js";
import { nextKeepers, order, orderAtOnce, release, rosterInBreach } from "./operator.js";
import { PHASES, Reach, phaseOf, type Phase } from "./reach.js";
import { Scene, type Kind } from "./scene.js";
import { readModule, FIRST_STAMP } from "./start.js";
import * as voting from "./voting.js";
import * as voting2 from "./voting2.js";

const HOUR_MS = 3_600_000n;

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
  /** The version that it is upgraded to from its second epoch on, and the phase in which. */
  upgrade?: { to: number; in: Phase };
  pruned?: boolean;
  /** Under rules 3. No export with those passes a recount. */
  falseRulings?: boolean;
  /** Under rules 3. It has owners and a payments key, and keys are replaced. */
  keys?: boolean;
  /** The name of the test module that is its puzzle. */
  module?: string;
  /** With `keys`. From version 5 on, it uses all that those added for markets. */
  market?: boolean;
  /** With `market`, under rules 7. It begins in shadow. */
  shadow?: boolean;
}

/**
 * Of every ten seeds, six are upgraded to the latest version, each in its own phase. One in three of
 * those comes from rules 1, and the others from the version before. The rest begin under the latest version, apart from one that stays under rules 1.
 */
export function planOf(seed: number, latest: number): Plan {
  const [phase, pruned] = [PHASES[seed % 10], seed % 3 === 0];
  const from = seed % 30 >= 20 ? 1 : latest - 1;
  // Later rules are activated between epochs, which the invented markets do.
  if (phase && latest <= 5) return { seed, version: from, upgrade: { to: latest, in: phase }, pruned };
  return { seed, version: latest === 2 && seed % 10 === PHASES.length ? 1 : latest, pruned };
}

export class Invention {
  readonly scene: Scene;
  readonly reach: Reach;
  readonly keyring?: Keyring;
  private readonly laterMarket?: Market;
  private readonly notes: Notes;
  private readonly firstEpoch: bigint;
  /** The commands made so far for batches of each version. */
  private readonly posted: Kind[][] = [];
  /** The stamp that ended the last gap in the log. */
  private servingSince = 0n;

  constructor(private readonly plan: Plan) {
    const lastRules = plan.upgrade?.to ?? plan.version;
    this.scene = new Scene(
      plan.seed,
      plan.version,
      !!plan.pruned && lastRules < 3,
      plan.module ? readModule(plan.module) : undefined,
      plan.market,
      plan.shadow,
    );
    this.reach = new Reach(Math.max(lastRules, 2));
    this.notes = new Notes(this.scene);
    if (plan.keys) this.keyring = new Keyring(this.scene);
    if (plan.market && this.keyring) this.laterMarket = new Market(this.scene, this.keyring);
    this.firstEpoch = this.scene.books.epoch;
  }

  /** Plays the next epoch, and returns its export as this verifier would have it. `visit` sees each entry first. */
  nextExport(visit?: (entry: pb.Entry) => void): Item[] {
    const { scene } = this;
    const { books, replay } = scene;
    const entries: pb.Entry[] = [];
    while (!replay.result) {
      const entry = this.nextEntry();
      visit?.(entry);
      const apply = () => this.reach.watch(scene, entry, () => replay.apply(entry));
      if (this.keyring) this.keyring.watch(entry, apply);
      else apply();
      entries.push(entry);
    }
    const { epoch, facts, hosts, after } = replay.result;
    scene.openEpoch(after);
    return [
      {
        case: "network",
        value: { ...books.network, version: books.rules, keepers: books.start.roster?.keepers ?? [] },
      },
      { case: "before", value: books.start },
      ...entries.map((entry): Item => ({ case: "entry", value: this.exported(entry, epoch) })),
      { case: "epoch", value: epoch },
      ...facts.map((value): Item => ({ case: "fact", value })),
      ...hosts.map((value): Item => ({ case: "host", value })),
      { case: "after", value: after },
    ];
  }

  private get market(): Market | undefined {
    return this.scene.isMarket ? this.laterMarket : undefined;
  }

  private nextEntry(): pb.Entry {
    const { scene } = this;
    const { books, dice } = scene;
    const version = (scene.version = this.nextVersion());
    const signed = version >= SIGNED_BATCHES;
    if (signed) scene.keeper = someSigner(scene);
    const commands = this.commands();
    // An order with no time before it meets the phase that it was made in.
    const stamp = commands[0]?.case === "order" && books.now > 0n && dice.oneIn(2) ? books.now : this.stamp();
    if (stamp - books.now >= books.timetable.outageMs) this.servingSince = stamp;
    // Some seals wait long enough for a claim to count after seal_at.
    const overdueMs = stamp - books.clock.seal.due;
    const sealWaits =
      scene.replay.stage.phase === "work" && books.epoch % 3n === 0n && overdueMs >= 0n && overdueMs < 500n;
    const beat = signed && !sealWaits && heartbeat(scene, this.servingSince, stamp);
    if (beat) commands.splice(Math.min(1, commands.length), 0, this.market?.dress(beat) ?? beat);
    const batch = create(pb.BatchSchema, {
      version,
      keeper: scene.keeper,
      commands: commands.map((kind) => ({ kind })),
    });
    if (signed) batchSigner(scene)(batch);
    return create(pb.EntrySchema, { index: books.index + 1n, stamp, batch });
  }

  private nextVersion(): number {
    const { dice, books, replay } = this.scene;
    const { upgrade } = this.plan;
    if (replay.closeOut || books.rules >= SIGNED_BATCHES) return Math.max(books.rules, SIGNED_BATCHES);
    // Batches of keepers that are not upgraded yet may follow the upgrade.
    if (books.rules > books.start.version) return dice.oneIn(8) ? books.start.version : books.rules;
    const phase = phaseOf(replay);
    if (phase !== upgrade?.in || books.rules === upgrade.to || books.epoch === this.firstEpoch) return books.rules;
    const { stage } = replay;
    if (upgrade.to === 3 && stage.phase === "court" && this.plan.seed % 20 < 10) {
      // Few claims are called under rules 2, so these networks wait for one.
      return stage.court.trials.some((trial) => trial.second) ? upgrade.to : books.rules;
    }
    if (upgrade.to === 5 && phase === "validation" && stage.phase === "court" && stage.court instanceof Court) {
      // These wait for a false claim that is left to the close-out.
      return voting.hasUnfoundFake(stage.court) ? upgrade.to : books.rules;
    }
    return dice.oneIn(UPGRADE_ODDS[phase]) ? upgrade.to : books.rules;
  }

  /** Leaves out what an export lacks of an entry's openings. */
  private exported(entry: pb.Entry, { number, rules }: pb.Epoch): pb.Entry {
    const copy = clone(pb.EntrySchema, entry);
    for (const { kind } of copy.batch?.commands ?? []) {
      if (kind.case !== "opening") continue;
      const late = kind.value.proofDigest.length > 0 && kind.value.epoch !== number;
      if (late || this.plan.pruned) kind.value.proof = EMPTY;
      if (this.plan.pruned && rules < 3) kind.value.outputs = EMPTY;
    }
    return copy;
  }

  /** Mostly multiples of 50 ms, so that stamps often fall exactly on a deadline. */
  private stamp(): bigint {
    const { dice, books, odds, replay } = this.scene;
    if (books.now === 0n) return FIRST_STAMP;
    const { dueAt, outageMs } = books.timetable;
    if (this.market && dice.oneIn(150)) return books.now + dice.pick([1n, 12n, 24n]) * HOUR_MS;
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
    const stopped = version >= SIGNED_BATCHES && books.rules < SIGNED_BATCHES;
    const fresh = this.freshCommands()
      .filter((kind) => kind !== undefined)
      .filter((kind) => !stopped || (kind.case !== "opening" && kind.case !== "ballot"))
      .map((kind) => this.market?.dress(kind) ?? kind);
    const signed = this.keyring && version >= 3 ? this.keyring.extend(fresh) : fresh;
    const commands = version >= 7 ? this.notes.divert(signed) : signed;
    commands.push(...(this.market?.commands() ?? []));
    const posted = (this.posted[version] ??= []);
    posted.push(...commands);
    const repeated = posted.at(-1 - dice.below(40));
    const stale = repeated?.case === "claim" && repeated.value.epoch < books.epoch;
    const named = repeated?.value && "keeper" in repeated.value ? repeated.value.keeper : this.scene.keeper;
    return repeated && !stale && named === this.scene.speaker(() => named) && dice.oneIn(6)
      ? [...commands, repeated]
      : commands;
  }

  private freshCommands(): (Kind | undefined)[] {
    const { scene } = this;
    const { dice, books, odds } = scene;
    const { stage } = scene.replay;
    const fresh: (Kind | undefined)[] = [];
    // Phases that last only a few entries get orders more often. Those also end holds, and replace keepers
    // whose damaged shares rules 1 keep.
    const brief = stage.phase !== "work" && stage.phase !== "court";
    if (scene.version >= 4) fresh.push(rosterInBreach(scene));
    if (scene.replay.closeOut && dice.oneIn(stage.phase === "court" ? 6 : 2)) fresh.push(closing(scene));
    if (scene.version >= 5 && dice.oneIn(odds.backup)) fresh.push(backup(scene));
    if (dice.oneIn(brief ? 2 : odds.order)) fresh.push(order(scene));
    if (scene.version >= 4 && scene.books.nextRoster && dice.oneIn(odds.join)) fresh.push(keepers.join(scene));
    if (scene.version >= 7 && dice.oneIn(25)) fresh.push(confirmation(scene));
    const sealed = stage.phase === "sealed" || stage.phase === "court";
    if (scene.version > 1 && sealed && dice.oneIn(odds.haste)) fresh.push(orderAtOnce(scene));
    if (scene.version > 1 && dice.oneIn(odds.goodbye)) fresh.push(hosts.goodbye(scene));
    const released = stage.phase === "waiting" && books.timetable.dueAt <= books.now && dice.oneIn(4);
    if (released) fresh.push(release(scene));
    const { draw, drawAt } = scene.replay.surprise;
    if (stage.phase === "waiting" && drawAt !== 0n && drawAt <= books.now)
      fresh.push(keepers.share(scene, pb.Purpose.MOMENT, books.startHash, draw));
    if ((released && !this.market) || stage.phase === "challenge")
      fresh.push(keepers.share(scene, pb.Purpose.CHALLENGE, books.startHash));
    if (stage.phase === "sealed") {
      fresh.push(keepers.share(scene, pb.Purpose.SEED, snapshotHash(books.networkId, stage.seal)));
    }
    if (stage.phase === "work" && dice.oneIn(odds.claim)) {
      const claim = (host: Signer, luck: number) => hosts.claim(scene, host, luck, this.market?.classOf(host));
      for (let n = 0; n < 2; n++) fresh.push(claim(dice.pick(scene.hosts), dice.below(6)));
      if (dice.oneIn(odds.eager)) fresh.push(claim(at(scene.hosts, 1), 8));
    }
    if (stage.phase === "court" && stage.court.trials.length > 0) fresh.push(...this.courtCommands(stage.court));
    return fresh;
  }

  private courtCommands(present: AnyCourt): (Kind | undefined)[] {
    const { scene } = this;
    const { dice, odds, version } = scene;
    // The batch that upgrades an epoch already follows the new rules. An outdated one only repeats old votes.
    const court = version >= 3 && present instanceof OldCourt ? inheritVotes(present) : present;
    if (version < 3 && court instanceof Court) return [];
    const ballot = () => (court instanceof Court ? voting.ballot(scene, court) : voting2.ballot(scene, court));
    const ruling = () =>
      court instanceof Court ? voting.ruling(scene, court, this.plan.falseRulings) : voting2.ruling(scene, court);
    const fresh: (Kind | undefined)[] = [];
    const { epoch, index, nextRoster } = scene.books;
    const disputed =
      this.plan.falseRulings && court instanceof Court && court.trials.some((t) => t.disputes.size > 0 && !t.closed);
    if (disputed && version >= 5 && (nextRoster || dice.oneIn(20)))
      fresh.push(nextRoster ? keepers.join(scene) : nextKeepers(scene));
    // A long backlog takes many entries, so only short windows get one.
    const gap = court.sealed.books.params.validationMs < 1000n ? 4n : 101n;
    if (version === 4 && epoch % 3n === 0n && index % gap === 0n) fresh.push(keepers.backlog(scene));
    for (let n = 0; n < 2; n++) {
      const opens = odds.congested ? court.sealed.deadlines.isOver(1) && dice.oneIn(4) : dice.oneIn(odds.opening);
      if (opens) fresh.push(hosts.opening(scene, court.sealed));
      const votes = version < 5 || court.sealed.deadlines.isOver(1) || dice.oneIn(odds.timelyBallot);
      if (votes && court.sealed.table.total > 0n && dice.oneIn(odds.ballot)) fresh.push(ballot());
      if ((!odds.busy && dice.oneIn(odds.ruling)) || court.sealed.deadlines.isOver(2)) fresh.push(ruling());
      if (court instanceof Court && dice.oneIn(odds.call)) fresh.push(voting.call(scene, court));
    }
    return fresh;
  }
}
