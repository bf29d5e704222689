// An invented network as it stands: who is in it, and what this verifier makes of its log so far.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { SIGNED_BATCHES } from "../../src/batches.js";
import { Books } from "../../src/books.js";
import { EMPTY, at, hex, same, sha256 } from "../../src/frame.js";
import { checkpointHash } from "../../src/hashes.js";
import type { Opened } from "../../src/puzzle.js";
import { Replay } from "../../src/replay.js";
import { Dice, Group, newSigner, type Signer } from "./cast.js";
import { addClassInOtherUnits, addLeasedClass, nearlyUsed, withMarketSettings } from "./market.js";
import { aboutToCarry, inventStart } from "./start.js";
import { putInShadow } from "./switching.js";
import type { Work } from "./work.js";

export type Kind = pb.Command["kind"];

/** How many an invented network plays. */
export const EPOCHS = 6;
const NEVER = 1e9;
/** A module changes only what false claims cost, so its networks have many. */
const CHEATING = {
  claim: 1,
  opening: 1,
  ballot: 1,
  timelyBallot: 1,
  congested: false,
  busy: false,
  padding: 2,
  lie: 2,
};

/** One in how many chances brings a claim, a lie, an outage and so on. They are drawn anew each epoch. */
function drawOdds(dice: Dice, version: number) {
  const odds = (...choices: number[]) => dice.pick(choices);
  const always = {
    order: odds(25, 25, 100),
    /** An order at once, after the seal. */
    haste: odds(20, NEVER),
    goodbye: odds(10, 60, NEVER, NEVER),
    ruling: odds(1, 2, 8),
    outage: odds(30, 100, NEVER),
    damage: odds(2, 8, NEVER),
    flood: odds(10, NEVER, NEVER, NEVER),
    /** A claim by the one host that posts so often that it meets the limit. */
    eager: odds(1, NEVER),
    /** A call, and a ruling on all that a claim still needs while votes could cover it. */
    call: version < 3 ? NEVER : odds(2, 8, NEVER),
    /** No claim is opened before escalation, as if the keepers were overloaded. */
    congested: version >= 4 && dice.oneIn(6),
    join: version < 4 ? NEVER : odds(12, 12, NEVER),
    /** A heartbeat that does not end at its stamp, one that does not follow on from the last, and a word on a backup. */
    lag: version < 5 ? NEVER : odds(2, 10, NEVER),
    hole: version < 5 ? NEVER : odds(3, 20, NEVER),
    backup: version < 5 ? NEVER : odds(5, NEVER),
    /** Nobody votes before the deadline, or only some do. */
    timelyBallot: version < 5 ? 1 : odds(1, 1, 6, NEVER),
    /** Keepers rule on nothing until the second deadline has passed. */
    busy: version >= 5 && dice.oneIn(5),
    rerun: version < 3 ? 4 : odds(4, 40, NEVER),
  };
  // Scores become the weights only if nearly all hosts claim, open and vote honestly.
  if (dice.oneIn(2)) return { ...always, claim: 1, padding: NEVER, opening: 1, ballot: 1, lie: NEVER };
  const absence = { claim: odds(1, 1, 4, 60, NEVER), opening: odds(1, 1, 2, 8), ballot: odds(1, 1, 2, 6) };
  return { ...always, ...absence, padding: 3, lie: odds(2, 8, 40, NEVER) };
}

export class Scene {
  readonly dice: Dice;
  readonly operator: Signer;
  /** Keys that the first checkpoint may know as granted ones. */
  readonly payers: Signer[];
  readonly hosts: Signer[];
  readonly lastEpoch: bigint;
  /** By root in hex. */
  readonly works = new Map<string, Work>();
  /** This epoch's whole openings and their brief hashes, by host in hex. */
  readonly openings = new Map<string, Opened>();
  readonly briefHashes = new Map<string, Uint8Array>();
  /** The keeper whose batch is being made. */
  keeper = 1n;
  books: Books;
  replay: Replay;
  odds: ReturnType<typeof drawOdds>;
  private readonly secret: bigint;
  private readonly groups: Group[] = [];

  constructor(
    seed: number,
    /** That of the batch being made. */
    public version: number,
    /** Outputs are left out of its exports, so its keepers can rule falsely. */
    readonly pruned: boolean,
    /** If it has one, all its params name it. */
    private readonly module?: Uint8Array,
    /** It uses all that version 5 added for markets. */
    private readonly hasMarket = false,
    inShadow = false,
  ) {
    const dice = (this.dice = new Dice(seed));
    this.operator = newSigner(dice);
    this.hosts = Array.from({ length: dice.pick([5, 9, 20]) }, () => newSigner(dice));
    this.hosts.sort((a, b) => Buffer.compare(a.key, b.key));
    this.secret = dice.bytes().readBigUInt64BE();
    const { roster } = this.group(1n);
    const start = inventStart(dice, version, this.hosts, roster);
    if (module && start.params) Object.assign(start, { module, params: this.withPuzzle(start.params) });
    if (this.isMarket && start.params) start.params = withMarketSettings(dice, start.params);
    // Only a host with no weight can choose its class.
    if (this.isMarket)
      for (const account of start.accounts.slice(dice.below(4)))
        Object.assign(account, { weight: 0n, balance: account.balance + account.bond, bond: 0n });
    if (hasMarket && start.epoch > 1n) start.totals = aboutToCarry(start);
    if (this.isMarket && start.epoch > 1n) addClassInOtherUnits(start);
    this.payers = this.isMarket ? [newSigner(dice), newSigner(dice)] : [];
    start.usage = this.payers.slice(1).flatMap(nearlyUsed);
    if (this.isMarket) addLeasedClass(start);
    if (inShadow) putInShadow(start);
    this.lastEpoch = start.epoch + BigInt(EPOCHS - 1);
    const keys = {
      groupKey: at(roster.commits, 0),
      operatorKey: this.operator.key,
      genesisHash: checkpointHash(start),
    };
    const network = create(pb.NetworkSchema, { version, name: "invented", keepers: roster.keepers, ...keys });
    this.books = new Books(network, start);
    this.replay = new Replay(this.books, this.briefHashes);
    this.odds = drawOdds(dice, version);
  }

  get isMarket(): boolean {
    return this.hasMarket && this.version >= 5;
  }

  withPuzzle(params: pb.Params): pb.Params {
    return this.module ? { ...params, puzzle: `wasm:${hex(sha256(this.module))}` } : params;
  }

  openEpoch(start: pb.Checkpoint): void {
    this.books = new Books(this.books.network, start);
    this.replay = new Replay(this.books, this.briefHashes);
    this.odds = { ...drawOdds(this.dice, start.version), ...(this.module && CHEATING) };
  }

  group(generation: bigint): Group {
    const { dice } = this;
    const make = () => {
      if (this.version < 4) return new Group(dice, this.secret, generation, dice.pick([1, 2, 3, 3]));
      if (this.hasMarket && generation > 1n) return this.nextInMarket(generation);
      // Rules 4 take only a small change, in which those who stay keep their entries.
      const staying = dice.oneIn(8) ? [] : this.groups[Number(generation) - 1]?.roster.keepers;
      return new Group(dice, this.secret, generation, dice.pick([1, 2, 3, 3, 3, 3, 3, 3]), staying);
    };
    return (this.groups[Number(generation)] ??= make());
  }

  /** One keeper more or fewer, whatever generations were cancelled. */
  private nextInMarket(generation: bigint): Group {
    const { keepers } = this.books.roster;
    const size = keepers.length === 2 ? this.dice.pick([1, 3]) : 2;
    return new Group(this.dice, this.secret, generation, size, keepers, 1n);
  }

  signAsGroup(hash: Uint8Array): Uint8Array {
    return this.group(1n).partial(0n, hash);
  }

  /** The secret of one of the open epoch's signers. */
  keeperSigner(id: bigint): Signer {
    const key = this.books.signers.get(id) ?? EMPTY;
    const all = this.groups.flatMap(({ signers }) => signers);
    return at(
      all.filter((signer) => same(signer.key, key)),
      0,
    );
  }

  /** The keeper that a word names. Before version 5 that need not be the batch's. */
  speaker(other: () => bigint): bigint {
    return this.version >= SIGNED_BATCHES ? this.keeper : other();
  }

  signer(key: Uint8Array): Signer {
    const index = this.hosts.findIndex((host) => same(host.key, key));
    return at(this.hosts, index);
  }
}
