// Invents a network and its logs at random. They reach what real runs seldom do: stamps that fall
// exactly on a deadline, orders in mid-epoch, refused votes past their limits, and replaced claims.
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Books, ORDER_EPOCHS } from "../src/books.js";
import type { Court } from "../src/court.js";
import type { Item } from "../src/export.js";
import { MAX_INT64, at, greatest, hex, same } from "../src/frame.js";
import * as hashes from "../src/hashes.js";
import { SAMPLES, firstWrong, jobOf, openedOutput, picksOf, unitOutput } from "../src/puzzle.js";
import { Replay } from "../src/replay.js";
import { samplesOf } from "../src/rulings.js";
import type { Trial } from "../src/trial.js";
import { Dice, Group, Work, newSigner, type Signer } from "./cast.js";

type Kind = pb.Command["kind"];

export class Invention {
  private readonly dice: Dice;
  private readonly operator: Signer;
  private readonly hosts: Signer[];
  private readonly secret: bigint;
  private readonly groups: Group[];
  private readonly network: pb.Network;
  /** By root in hex. */
  private readonly works = new Map<string, Work>();
  private readonly posted: Kind[] = [];
  private books: Books;
  private replay: Replay;
  /** One in how many entries has a vote, a ruling and so on, drawn anew each epoch. */
  private odds = { claim: 1, opening: 1, ballot: 1, ruling: 1, lie: 1, outage: 1, flood: 1 };

  constructor(seed: number) {
    const dice = (this.dice = new Dice(seed));
    this.operator = newSigner(dice);
    this.hosts = Array.from({ length: dice.pick([5, 9, 20]) }, () => newSigner(dice));
    this.hosts.sort((a, b) => Buffer.compare(a.key, b.key));
    this.secret = dice.bytes().readBigUInt64BE();
    this.groups = [new Group(dice, this.secret, 1n, dice.pick([1, 2, 3]))];
    const { roster } = at(this.groups, 0);
    // A late start has kept orders about to expire, and little room left for credits and rewards.
    const epoch = dice.pick([1n, 1n, 2000n]);
    const orders = (epoch > 1n ? [0n, 1n, 2n] : []).map((n) => ({
      id: `order-${n}`,
      contentHash: dice.bytes(),
      epoch: epoch - ORDER_EPOCHS + n,
    }));
    const accounts = this.hosts.slice(1).map(({ key }, i) => {
      const weight = i > 0 && dice.oneIn(4) ? 0n : BigInt(1 + dice.below(30));
      return { key, balance: dice.pick([60n, 150n, 5000n, 5000n]), weight, weightedEpoch: weight > 0n ? epoch : 0n };
    });
    const held = accounts.reduce((sum, a) => sum + a.balance, 0n);
    const credited = epoch > 1n ? MAX_INT64 - 3000n : held;
    const totals = { credited, debited: credited - held };
    const genesis = create(pb.CheckpointSchema, {
      version: 1,
      epoch,
      orders,
      params: this.params(),
      roster,
      accounts,
      totals,
    });
    const keys = {
      groupKey: at(roster.commits, 0),
      operatorKey: this.operator.key,
      genesisHash: hashes.checkpointHash(genesis),
    };
    this.network = create(pb.NetworkSchema, { version: 1, name: "invented", keepers: roster.keepers, ...keys });
    this.books = new Books(this.network, genesis);
    this.replay = new Replay(this.books);
  }

  get epoch(): bigint {
    return this.books.epoch;
  }

  /** Plays the next epoch, and returns its export as this verifier would have it. */
  nextExport(): Item[] {
    const { dice, books, replay } = this;
    const odds = (...choices: number[]) => dice.pick(choices);
    this.odds = {
      claim: odds(1, 1, 1, 4, 60),
      opening: odds(1, 1, 2, 8),
      ballot: odds(1, 1, 2, 6),
      ruling: odds(1, 2, 8),
      lie: odds(2, 8, 40, 999),
      outage: odds(30, 999),
      flood: odds(10, 999, 999, 999),
    };
    const items: Item[] = [
      { case: "network", value: this.network },
      { case: "before", value: books.start },
    ];
    while (!replay.result) {
      const batch = { version: 1, keeper: 1n, commands: this.commands().map((kind) => ({ kind })) };
      const entry = create(pb.EntrySchema, { index: books.index + 1n, stamp: this.stamp(), batch });
      replay.apply(entry);
      items.push({ case: "entry", value: entry });
    }
    const { epoch, facts, hosts, after } = replay.result;
    items.push({ case: "epoch", value: epoch });
    for (const value of facts) items.push({ case: "fact", value });
    for (const value of hosts) items.push({ case: "host", value });
    this.books = new Books(this.network, after);
    this.replay = new Replay(this.books);
    return [...items, { case: "after", value: after }];
  }

  private params(): MessageInitShape<typeof pb.ParamsSchema> {
    const times = { workMs: 2000n, validationMs: this.dice.pick([2000n, 3000n]), escalationMs: 2000n };
    const prices = { fee: 3n, bondFixed: 20n, bondPerUnit: 2n, rewardPerUnit: 7n };
    const sizes = { maxClaims: this.dice.pick([4, 16, 100]), escalationSlots: this.dice.pick([0, 128, 512, 512]) };
    return { puzzle: "sha256-chain", cost: 1, minScore: 3n, ...times, ...prices, ...sizes };
  }

  /** Mostly multiples of 50 ms, so that stamps often fall exactly on a deadline. */
  private stamp(): bigint {
    const { dice, books } = this;
    if (dice.oneIn(this.odds.outage)) return books.now + dice.pick([250n, 251n, 300n, 500n, 2500n]);
    return books.now + (dice.oneIn(12) ? dice.pick([0n, 1n]) : 50n - (books.now % 50n));
  }

  private commands(): Kind[] {
    const { dice, books } = this;
    const { stage } = this.replay;
    const fresh: (Kind | undefined)[] = [];
    if (stage.phase === "waiting" || dice.oneIn(25)) fresh.push(this.order());
    if (stage.phase === "challenge") fresh.push(this.share(pb.Purpose.CHALLENGE, books.startHash));
    if (stage.phase === "work" && dice.oneIn(this.odds.claim)) fresh.push(this.claim(), this.claim());
    if (stage.phase === "sealed")
      fresh.push(this.share(pb.Purpose.SEED, hashes.snapshotHash(books.networkId, stage.seal)));
    if (stage.phase === "court" && stage.court.trials.length > 0) {
      const { court } = stage;
      if (dice.oneIn(this.odds.opening)) fresh.push(this.opening(court));
      if (dice.oneIn(this.odds.ballot)) fresh.push(this.ballot(court), this.ballot(court));
      if (dice.oneIn(this.odds.ruling) || court.isOver(2)) fresh.push(this.ruling(court), this.ruling(court));
    }
    const commands = fresh.filter((kind) => kind !== undefined);
    this.posted.push(...commands);
    const repeated = this.posted.at(-1 - dice.below(40));
    const stale = repeated?.case === "claim" && repeated.value.epoch < books.epoch;
    return repeated && !stale && dice.oneIn(6) ? [...commands, repeated] : commands;
  }

  private signer(key: Uint8Array): Signer {
    return at(
      this.hosts,
      this.hosts.findIndex((host) => same(host.key, key)),
    );
  }

  private order(): Kind {
    const { dice, books } = this;
    const transfers = Array.from({ length: dice.below(3) }, () => ({
      host: dice.oneIn(10) ? dice.bytes() : dice.pick(this.hosts).key,
      name: dice.pick(["", "", "ann", "bob", "é"]),
      credit: dice.pick([0n, 100n]),
      debit: dice.pick([0n, 0n, 60n, 150n]),
    }));
    const order = create(pb.OrderSchema, {
      id: `order-${dice.below(dice.pick([4, 999]))}`,
      epoch: greatest(1n, books.epoch - dice.pick([0n, 0n, 0n, 0n, 1n, -1n, ORDER_EPOCHS, ORDER_EPOCHS + 1n])),
      transfers,
      params: dice.oneIn(4) ? this.params() : undefined,
      holdEpoch:
        transfers.length === 0 || dice.oneIn(4) ? dice.pick([0n, 0n, books.epoch, books.epoch + 1n]) : undefined,
    });
    if (dice.oneIn(4)) {
      const next = Number(books.roster.generation);
      order.roster = (this.groups[next] ??= new Group(
        dice,
        this.secret,
        BigInt(next + 1),
        dice.pick([1, 2, 3]),
      )).roster;
    }
    order.signature = this.operator.sign(hashes.orderHash(books.networkId, order));
    return { case: "order", value: order };
  }

  private share(purpose: pb.Purpose, stateHash: Uint8Array): Kind {
    const { epoch, roster, networkId } = this.books;
    const [{ generation }, { attempt }, keeper] = [roster, this.replay.summary, this.dice.pick(roster.keepers).id];
    const share = create(pb.ShareSchema, { epoch, attempt, purpose, keeper, generation, stateHash });
    share.partial = at(this.groups, Number(generation) - 1).partial(keeper, hashes.shareMessage(networkId, share));
    return { case: "share", value: share };
  }

  private claim(): Kind {
    const { dice } = this;
    const { epoch, params, networkId } = this.books;
    const [host, { challenge }, padding] = [
      dice.pick(this.hosts),
      this.replay.summary,
      dice.pick([2, 25, 9999, 9999, 9999]),
    ];
    const job = jobOf(networkId, epoch, challenge, host.key);
    // Scores tend to rise through the phase, so that hosts reach the limit on posts.
    const score = 1 + dice.below(6) + Number(this.books.now - this.replay.summary.workAt) / 50;
    const output = (unit: number) =>
      dice.oneIn(padding) ? dice.bytes().subarray(0, 16) : unitOutput(params, job, unit);
    const work = new Work(Array.from({ length: score }, (_, unit) => output(unit)));
    const claim = create(pb.ClaimSchema, {
      epoch,
      challenge,
      host: host.key,
      score: BigInt(work.outputs.length),
      root: work.root,
    });
    this.works.set(hex(claim.root), work);
    claim.signature = host.sign(hashes.claimHash(networkId, claim));
    return { case: "claim", value: claim };
  }

  private opening({ trials, seal }: Court): Kind | undefined {
    const { epoch, host, score, root } = this.dice.pick(trials).claim;
    const [work, picks] = [this.works.get(hex(root)), picksOf(seal.id, host, score)];
    if (!work) return undefined;
    const outputs = Buffer.concat(picks.map((unit) => at(work.outputs, unit)));
    const opening = create(pb.OpeningSchema, {
      epoch,
      sealId: seal.id,
      host,
      score,
      root,
      outputs,
      proof: work.prove(picks),
    });
    opening.signature = this.signer(host).sign(hashes.openingHash(this.books.networkId, opening));
    return { case: "opening", value: opening };
  }

  private rerun({ seal, books }: Court, { opened }: Trial, from: number, to: number) {
    return (
      opened &&
      firstWrong(books.params, jobOf(books.networkId, books.epoch, seal.challenge, opened.host), opened, from, to)
    );
  }

  private ballot(court: Court): Kind {
    const { dice, books } = this;
    const { key, offset, weight } = dice.pick(court.table.rows);
    const round = dice.oneIn(court.isOver(1) ? 5 : 3) === court.isOver(1) ? 1 : 2;
    const ballot = create(pb.BallotSchema, {
      epoch: books.epoch,
      round,
      sealId: court.seal.id,
      validator: key,
      seat: { offset, weight },
    });
    const vote = (claim: number, choice: number, check: number) => {
      ballot.claims.push(BigInt(claim));
      ballot.choices.push(BigInt(choice));
      ballot.checks.push(check);
    };
    for (let votes = 1 + dice.below(2 * court.trials.length); votes > 0; votes--) {
      const trial = dice.pick(court.trials);
      const honest = (this.rerun(court, trial, 0, SAMPLES)?.sample ?? -1) + 1;
      const choice = dice.oneIn(this.odds.lie) ? dice.pick([0, 1, 1, 1, 2, 20, 128, 129]) : honest;
      vote(trial.index, choice, dice.oneIn(30) ? 7 : (trial.opened?.check ?? 0));
    }
    if (dice.oneIn(this.odds.flood)) while (ballot.claims.length < 2100) vote(court.trials.length, 0, 0);
    ballot.signature = this.signer(key).sign(hashes.ballotHash(books.networkId, ballot));
    return { case: "ballot", value: ballot };
  }

  private ruling(court: Court): Kind | undefined {
    const { dice, books } = this;
    const trial = dice.pick(court.trials);
    if (!trial.opened) return undefined;
    const scope = dice.pick([pb.Scope.SPOT, pb.Scope.SAMPLE, pb.Scope.SAMPLE, pb.Scope.ALL]);
    const sample = scope === pb.Scope.SAMPLE ? dice.pick([...trial.disputes.keys(), dice.below(3)]) : 0;
    const keeper = dice.oneIn(10) ? 1n : dice.pick(books.roster.keepers).id;
    const ruling = create(pb.RulingSchema, { epoch: books.epoch, claim: trial.index, keeper, scope, sample });
    const wrong = this.rerun(court, trial, ...samplesOf(ruling));
    if (!wrong) return { case: "ruling", value: ruling };
    const outputs = { rightOutput: wrong.right, openedOutput: openedOutput(trial.opened.outputs, wrong.sample) };
    return { case: "ruling", value: { ...ruling, wrong: true, sample: wrong.sample, ...outputs } };
  }
}
