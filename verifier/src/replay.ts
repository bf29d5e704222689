// Applies an epoch's log entries, from the checkpoint before it to its settlement.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { castBallot } from "./ballots.js";
import type { Books } from "./books.js";
import { Pool, type Selection } from "./claims.js";
import { Court } from "./court.js";
import { Table } from "./draw.js";
import { BadInput, Discrepancy, demand, within } from "./errors.js";
import { greatest, hex, least, same } from "./frame.js";
import * as hashes from "./hashes.js";
import { checkOrder } from "./limits.js";
import { carryOut } from "./orders.js";
import { provesRoot } from "./puzzle.js";
import { applyRuling, changeKeepers } from "./rulings.js";
import { settle } from "./settlement.js";
import { blsSignedBy, combine, keeperKey, signedBy, threshold } from "./signatures.js";
import { countsOf } from "./summary.js";

/** All that follows from an epoch's entries. */
export interface Recount {
  epoch: pb.Epoch;
  facts: pb.Fact[];
  hosts: pb.HostRecord[];
  after: pb.Checkpoint;
}

type Stage =
  | { phase: "waiting" | "challenge" }
  | { phase: "work"; lost: bigint; notBefore: bigint }
  | { phase: "sealed"; seal: pb.Seal; selection: Selection }
  | { phase: "court"; court: Court };

export class Replay {
  /** Set by the entry that settles the epoch. */
  result?: Recount;
  stage: Stage = { phase: "waiting" };
  readonly summary: pb.Epoch;
  private readonly table: Table;
  private readonly pool: Pool;
  private readonly partials = new Map<bigint, Uint8Array>();
  /** The challenge of each attempt so far, in hex. */
  private readonly challenges = new Set<string>();
  private readonly outageMs: bigint;

  constructor(private readonly books: Books) {
    const { params } = books;
    const tick = least(params.workMs, least(params.validationMs, params.escalationMs)) / 40n;
    this.outageMs = 5n * least(greatest(tick, 50n), 1000n);
    this.summary = create(pb.EpochSchema, { number: books.epoch, params, firstFact: books.start.factCount });
    this.table = new Table(books.start.accounts.filter((account) => account.weight > 0n));
    this.pool = new Pool(books);
  }

  apply({ index, stamp, batch }: pb.Entry): void {
    const { books } = this;
    demand(!this.result, "it comes after the settlement");
    demand(index > books.index, `it follows entry ${books.index}`);
    demand(stamp >= books.now, "its stamp goes back");
    if (batch && batch.version > 1) throw new BadInput(`entry ${index} has format version ${batch.version}`);
    const since = books.now;
    books.index = index;
    books.now = stamp;
    if (stamp - since > this.outageMs) this.chargeOutage(since);
    this.advance();
    batch?.commands.forEach(({ kind }, i) => within(`command ${i} (${kind.case})`, () => this.run(kind)));
    if (this.stage.phase === "court" && this.stage.court.canSettle) this.finish(this.stage.court);
  }

  private chargeOutage(since: bigint): void {
    const { stage, books } = this;
    if (stage.phase === "court") stage.court.chargeOutage(since);
    if (stage.phase !== "work") return;
    stage.lost += books.now - since;
    stage.notBefore = greatest(stage.notBefore, books.now + books.params.workMs / 4n);
  }

  private advance(): void {
    const { stage, books, summary } = this;
    if (stage.phase === "waiting" && (books.holdEpoch === 0n || books.holdEpoch > books.epoch)) {
      this.stage = { phase: "challenge" };
    } else if (stage.phase === "work" && stage.lost > books.params.workMs / 4n) {
      this.pool.refundAll();
      summary.attempt++;
      this.stage = { phase: "challenge" };
    } else if (stage.phase === "work" && books.now >= stage.notBefore) {
      this.freeze();
    } else if (stage.phase === "court") {
      stage.court.advance();
    }
  }

  private freeze(): void {
    const { books, summary, table } = this;
    const selection = this.pool.select();
    const seal = create(pb.SealSchema, {
      epoch: books.epoch,
      attempt: summary.attempt,
      checkpointHash: books.startHash,
      challenge: summary.challenge,
      paramsHash: hashes.paramsHash(books.params),
      tableHash: table.hash,
      totalWeight: table.total,
      claimsHash: hashes.claimsHash(selection.claims),
      claims: selection.claims.length,
      knownClaims: selection.known,
    });
    summary.sealedAt = books.now;
    this.stage = { phase: "sealed", seal, selection };
  }

  private run(kind: pb.Command["kind"]): void {
    switch (kind.case) {
      case "claim":
        return this.claim(kind.value);
      case "opening":
        return this.opening(kind.value);
      case "ballot":
        return this.ballot(kind.value);
      case "ruling":
        return this.inCourt(kind.value.epoch, (court) => applyRuling(court, kind.value));
      case "share":
        return this.share(kind.value);
      case "order":
        return this.order(kind.value);
      case undefined:
        throw new Discrepancy("it is of no known kind");
    }
  }

  private claim(claim: pb.Claim): void {
    const { books } = this;
    demandSignature(claim.host, hashes.claimHash(books.networkId, claim), claim.signature);
    if (claim.epoch < books.epoch) return;
    demand(
      claim.epoch === books.epoch && this.challenges.has(hex(claim.challenge)),
      "the log never made its challenge",
    );
    if (this.stage.phase === "work" && same(claim.challenge, this.summary.challenge)) this.pool.post(claim);
  }

  private opening(opening: pb.Opening): void {
    demandSignature(opening.host, hashes.openingHash(this.books.networkId, opening), opening.signature);
    if (opening.outputs.length === 0) throw new BadInput("it was exported without openings, which this recount needs");
    demand(provesRoot(opening), `its proof does not lead to the root of host ${hex(opening.host)}`);
    this.inCourt(opening.epoch, (court) => court.open(opening));
  }

  private ballot(ballot: pb.Ballot): void {
    const hash = hashes.ballotHash(this.books.networkId, ballot);
    demandSignature(ballot.validator, hash, ballot.signature);
    this.inCourt(ballot.epoch, (court) => castBallot(court, ballot, hash));
  }

  /** Runs a command that needs the seed, unless it is left over from an earlier epoch. */
  private inCourt(epoch: bigint, run: (court: Court) => void): void {
    if (epoch < this.books.epoch) return;
    demand(epoch === this.books.epoch && this.stage.phase === "court", `epoch ${epoch} has no seed yet`);
    run(this.stage.court);
  }

  private order(order: pb.Order): void {
    const { books, stage } = this;
    demandSignature(books.network.operatorKey, hashes.orderHash(books.networkId, order), order.signature);
    checkOrder(order);
    if (!carryOut(books, order) || !order.roster) return;
    this.partials.clear();
    if (stage.phase === "court") changeKeepers(stage.court);
  }

  private share(share: pb.Share): void {
    const { books, stage, summary } = this;
    if (stage.phase === "challenge") {
      const challenge = this.gather(share, pb.Purpose.CHALLENGE, books.startHash);
      if (!challenge) return;
      this.challenges.add(hex(challenge));
      summary.challenge = challenge;
      summary.workAt = books.now;
      summary.sealAt = books.now + books.params.workMs;
      this.stage = { phase: "work", lost: 0n, notBefore: summary.sealAt };
    } else if (stage.phase === "sealed") {
      const { seal, selection } = stage;
      const seed = this.gather(share, pb.Purpose.SEED, hashes.snapshotHash(books.networkId, seal));
      if (!seed) return;
      seal.seed = seed;
      seal.id = hashes.sealId(books.networkId, seal);
      const court = new Court(books, this.table, seal, selection);
      this.stage = { phase: "court", court };
    }
  }

  /** Counts a share if it is the one expected, and returns the group's signature once there are enough. */
  private gather(share: pb.Share, purpose: pb.Purpose, stateHash: Uint8Array): Uint8Array | undefined {
    const { books, partials } = this;
    const { generation, commits, keepers } = books.roster;
    const current = share.epoch === books.epoch && share.attempt === this.summary.attempt && share.purpose === purpose;
    if (!current || share.generation !== generation || !books.isKeeper(share.keeper)) return undefined;
    if (!same(share.stateHash, stateHash)) return undefined;
    const message = hashes.shareMessage(books.networkId, share);
    demand(blsSignedBy(keeperKey(commits, share.keeper), message, share.partial), `it is not keeper ${share.keeper}'s`);
    partials.set(share.keeper, share.partial);
    if (partials.size < threshold(keepers.length)) return undefined;
    const signature = combine(partials);
    partials.clear();
    demand(blsSignedBy(books.network.groupKey, message, signature), "the shares do not make the group's signature");
    return signature;
  }

  private finish(court: Court): void {
    const { books } = this;
    const hosts = settle(court);
    const epoch: pb.Epoch = {
      ...this.summary,
      phase: pb.Phase.SETTLED,
      revision: books.index,
      seal: court.seal,
      seedAt: court.seedAt,
      midpoint: court.midpoint,
      deadline: court.deadline,
      secondDeadline: court.secondDeadline,
      settledAt: books.now,
      counts: countsOf(court),
      dutiesExcused: court.dutiesExcused,
      holdEpoch: books.holdEpoch,
    };
    this.result = { epoch, facts: books.facts, hosts, after: books.close() };
  }
}

function demandSignature(key: Uint8Array, hash: Uint8Array, signature: Uint8Array): void {
  demand(signedBy(key, hash, signature), `it is not signed by ${hex(key)}`);
}
