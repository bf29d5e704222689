// What a sealed epoch has under any rules: its claims and validators, their facts, and the limits on refused votes.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { bondOf, type Selection } from "./claims.js";
import { ServedDeadlines, type Deadlines } from "./deadlines.js";
import type { Table } from "./draw.js";
import { demandFit } from "./errors.js";
import { EMPTY, at, hex, same } from "./frame.js";
import { chainPayout } from "./hashes.js";
import { StampedDeadlines } from "./rules4/deadlines.js";

const MAX_NOTED = 64;
/** Only under rules 1 and 2. */
const MAX_REFUSED_LESS_COUNTED = 4096;

/** The byte of a valid vote in a claim's record. */
export const VALID = 255;

export type Decision = [pb.Outcome, pb.Basis];

export interface Tally {
  valid: number;
  invalid: number;
}

/** A claimant, a validator or both. */
export interface Member {
  account: pb.Account;
  class: string;
  /** Its row of the weight table, and the index of its claim. */
  row?: number;
  claim?: number;
}

/** A sealed claim, and the facts and rulings that it has so far. */
export class SealedClaim {
  /** The rulings that counted. */
  rulings: pb.Ruling[] = [];
  opened?: pb.Opening & { at: bigint };
  isFalse = false;
  verdict?: pb.Fact;
  resolution?: pb.Fact;

  constructor(
    readonly index: number,
    readonly claim: pb.Claim,
  ) {}

  get undecided(): boolean {
    return this.verdict?.outcome === pb.Outcome.UNDECIDED;
  }

  get closed(): boolean {
    return this.verdict !== undefined && (!this.undecided || this.resolution !== undefined);
  }

  /** The part of its record that all rules fill in alike. */
  record(params: pb.Params): pb.ClaimRecord {
    return create(pb.ClaimRecordSchema, {
      index: this.index,
      score: this.claim.score,
      root: this.claim.root,
      bond: bondOf(params, this.claim.score),
      openedAt: this.opened?.at,
      rulings: this.rulings,
      ruledFalse: this.isFalse,
      verdict: this.verdict,
      resolution: this.resolution,
    });
  }
}

export class Sealed {
  readonly deadlines: Deadlines;
  /** The same, before rules 5. */
  readonly stamped?: StampedDeadlines;
  /** The index of each claim and the row of each validator, by key in hex. */
  private readonly claims: Map<string, number>;
  private readonly rows: Map<string, number>;
  /** For each row, its first refused votes, and by how many its refused votes outnumber the counted. */
  private readonly refusals: { noted: pb.RefusedVote[]; excess: number }[];
  /** The hashes of the ballots taken so far. */
  private readonly ballots = new Set<string>();

  constructor(
    readonly books: Books,
    readonly table: Table,
    readonly seal: pb.Seal,
    readonly selection: Selection,
    dutiesExcused: boolean,
  ) {
    if (books.rules < 5) this.stamped = new StampedDeadlines(books, dutiesExcused);
    this.deadlines = this.stamped ?? new ServedDeadlines(books, dutiesExcused);
    this.claims = new Map(selection.claims.map(({ host }, index) => [hex(host), index]));
    this.rows = new Map(table.rows.map(({ key }, row) => [hex(key), row]));
    this.refusals = table.rows.map(() => ({ noted: [], excess: 0 }));
  }

  /** Every claimant and validator, in order of key. */
  get members(): Member[] {
    return [...new Set([...this.claims.keys(), ...this.rows.keys()])].sort().map((key) => {
      const [account, claim] = [this.books.account(Buffer.from(key, "hex")), this.claims.get(key)];
      return { account, class: (this.selection.claims[claim ?? -1] ?? account).class, row: this.rows.get(key), claim };
    });
  }

  /** The index of an opening's claim. No honest keeper logs an opening that fails these checks. */
  claimOf({ sealId, host, score, root }: pb.Opening): number {
    demandFit(same(sealId, this.seal.id), "it names another seal");
    const index = this.claims.get(hex(host)) ?? -1;
    const claim = this.selection.claims[index];
    demandFit(claim?.score === score && same(claim.root, root), "it opens no sealed claim");
    return index;
  }

  /** The row of a ballot's signer. No honest keeper logs a ballot that fails these checks. */
  rowOf({ sealId, validator, seat }: pb.Ballot): number {
    demandFit(same(sealId, this.seal.id), "it names another seal");
    const row = this.rows.get(hex(validator));
    demandFit(row !== undefined, "its signer has no weight");
    const { offset, weight } = at(this.table.rows, row);
    demandFit(seat?.offset === offset && seat.weight === weight, "it names another seat than its signer's");
    return row;
  }

  /** Takes a ballot and notes its refused votes, unless it is a repeat or past a limit. Returns whether it did. */
  takeBallot(
    hash: Uint8Array,
    row: number,
    round: number,
    votes: { claim: number | bigint; fate: pb.Fate }[],
    payable = 0,
  ): boolean {
    const refusals = at(this.refusals, row);
    const refused = votes.filter(({ fate }) => fate !== pb.Fate.COUNTED);
    const counted = votes.length - refused.length;
    if (this.ballots.has(hex(hash))) return false;
    if (counted + payable === 0 && refusals.noted.length >= MAX_NOTED) return false;
    if (this.books.rules < 3 && refused.length > 0 && refusals.excess > MAX_REFUSED_LESS_COUNTED) return false;
    this.ballots.add(hex(hash));
    refusals.excess += refused.length - counted;
    for (const { claim, fate } of refused.slice(0, MAX_NOTED - refusals.noted.length)) {
      refusals.noted.push(create(pb.RefusedVoteSchema, { round, claim: BigInt(claim), fate }));
    }
    return true;
  }

  /** Makes a fact about a claim, if there is a decision. */
  recordFact({ claim, index }: SealedClaim, decision?: Decision, tally?: Tally): pb.Fact | undefined {
    if (!decision) return undefined;
    return this.books.record({
      outcome: decision[0],
      basis: decision[1],
      host: claim.host,
      claim: index,
      score: claim.score,
      validSlots: tally?.valid,
      invalidSlots: tally?.invalid,
      digest: this.seal.id,
      class: claim.class,
    });
  }

  /** Makes the settlement's fact from the members' payouts, and returns their records. */
  recordSettlement(paid: (Member & { payout: pb.Payout })[], claims: pb.ClaimRecord[]): pb.HostRecord[] {
    const digest = paid.reduce((chain, { account, payout }) => chainPayout(chain, account.key, payout), EMPTY);
    this.books.record({ outcome: pb.Outcome.SETTLED, digest });
    return paid.map(({ account, class: name, row = -1, claim = -1, payout }) => {
      const seat = this.table.rows[row];
      return create(pb.HostRecordSchema, {
        epoch: this.books.epoch,
        key: account.key,
        class: name,
        ...this.selection.accounts.get(hex(account.key)),
        seat: seat && { offset: seat.offset, weight: seat.weight },
        claim: claims[claim],
        payout,
        refusedVotes: this.refusals[row]?.noted,
      });
    });
  }
}

/** What a settlement adds to the record. */
export interface Settlement {
  hosts: pb.HostRecord[];
  /** By class. */
  origins: Map<string, pb.TableOrigin>;
  summary: Partial<pb.Epoch>;
}
