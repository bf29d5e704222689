// Claims in the work phase, and the choice of those that are sealed.
import type * as pb from "../gen/assay/v1/record_pb.js";
import { isKnown, type Books } from "./books.js";
import type { MachineClass } from "./classes.js";
import { H, greatest, hex, least } from "./frame.js";
import { paceOf } from "./money.js";
import { MAX_SCORE } from "./puzzle.js";
import { tickOf } from "./timetable.js";

const MAX_POSTS_PER_QUARTER = 8;
/** A raise may lower its pace by one of this many parts. */
const PACE_NOISE_PARTS = 100n;
/** An unopened claim pays at least one of this many parts of its reward. */
const UNOPENED_FEE_PARTS = 10n;
/** A claim that is stamped after the seal was due counts as up to so much earlier. */
const [PASSAGE_TICKS, MAX_PASSAGE_MS] = [5n, 2000n];

export function bondOf(params: pb.Params, score: bigint): bigint {
  return params.bondFixed + params.bondPerUnit * score;
}

export function unopenedFee({ fee, rewardPerUnit }: pb.Params, score: bigint): bigint {
  return greatest(fee, (rewardPerUnit * score) / UNOPENED_FEE_PARTS);
}

/** The free balance that a claim locks under the given rules. */
export function stakeOf(rules: number, params: pb.Params, score: bigint): bigint {
  return (rules < 3 ? params.fee : unopenedFee(params, score)) + bondOf(params, score);
}

/** The sealed list, and how it came about. */
export interface Selection {
  claims: pb.Claim[];
  /** For each claim, how long after the start of the work phase it was logged. */
  loggedAfterMs: bigint[];
  /** How many are known hosts', by class. */
  known: Map<string, number>;
  displaced: number;
  /** The name and earnings of each account at that moment, by key in hex. */
  accounts: Map<string, { name: string; earnings: bigint }>;
}

/** The claims of one attempt, with their stakes locked. */
export class Pool {
  private readonly posted = new Map<string, { claim: pb.Claim; afterMs: bigint; quarter: bigint; posts: number }>();

  constructor(private readonly books: Books) {}

  claimOf(host: Uint8Array): pb.Claim | undefined {
    return this.posted.get(hex(host))?.claim;
  }

  /** Takes a claim for the work phase of the given epoch, unless the rules refuse it. */
  post(claim: pb.Claim, { workAt, sealAt, wideOpenings }: pb.Epoch): void {
    const { classes, accounts, rules, now } = this.books;
    const key = hex(claim.host);
    const [account, last] = [accounts.get(key), this.posted.get(key)];
    const params = classes.find(({ name }) => name === claim.class)?.params;
    const ownClass = account?.weight ? account.class : (last?.claim ?? claim).class;
    if (!params || claim.class !== ownClass) return;
    if (!account || claim.score < params.minScore || claim.score > MAX_SCORE) return;
    const quarter = rules === 1 ? 0n : (4n * (now - workAt)) / params.workMs;
    const posts = last?.quarter === quarter ? last.posts : 0;
    if (posts >= MAX_POSTS_PER_QUARTER || (last && claim.score <= last.claim.score)) return;
    const passageMs = rules >= 5 ? least(PASSAGE_TICKS * tickOf(params), MAX_PASSAGE_MS) : 0n;
    const afterMs = greatest(least(now, sealAt), now - passageMs) - workAt;
    const pace = (score: bigint, afterMs: bigint) => paceOf(score, params.workMs, greatest(afterMs, params.workMs));
    if (last && rules >= 4 && !wideOpenings) {
      const held = pace(last.claim.score, last.afterMs);
      if (pace(claim.score, afterMs) < held - held / PACE_NOISE_PARTS) return;
    }
    const stake = stakeOf(rules, params, rules >= 5 ? pace(claim.score, afterMs) : claim.score);
    if (account.balance + account.staked < stake) return;
    account.balance += account.staked - stake;
    account.staked = stake;
    this.posted.set(key, { claim, afterMs, quarter, posts: posts + 1 });
  }

  forgetPostCounts(): void {
    for (const posted of this.posted.values()) posted.posts = 0;
  }

  refundAll(): void {
    for (const { claim } of this.posted.values()) this.refund(claim);
  }

  /** Chooses and orders the sealed claims, and refunds the rest. */
  select(): Selection {
    const posted = this.posted.size;
    const lists = this.books.classes.map((own) => ({ name: own.name, list: this.selectIn(own) }));
    const sealed = lists.flatMap(({ list }) => list);
    return {
      claims: sealed.map((c) => c.claim),
      loggedAfterMs: sealed.map((c) => c.afterMs),
      known: new Map(lists.map(({ name, list }) => [name, list.filter((c) => c.known).length])),
      displaced: posted - sealed.length,
      accounts: new Map([...this.books.accounts].map(([key, { name, earnings }]) => [key, { name, earnings }])),
    };
  }

  private selectIn({ name, params: { maxClaims } }: MachineClass) {
    const own = [...this.posted.values()].filter(({ claim }) => claim.class === name);
    const all = own.map(({ claim, afterMs }) => {
      const account = this.books.account(claim.host);
      const lot = H("lot", claim.challenge, claim.host);
      const known = account.class === name && isKnown(account, this.books.epoch);
      const excused = this.books.rules >= 6 ? (account.absence?.excusedWeight ?? 0n) : 0n;
      return { claim, afterMs, lot, weight: account.weight + excused, known };
    });
    all.sort((a, b) => Number(b.claim.score - a.claim.score) || Buffer.compare(a.lot, b.lot));
    // The sort is stable, so equal weights stay in order of score and lot.
    const byWeight = all.filter((c) => c.known).sort((a, b) => Number(b.weight - a.weight));
    const ranked = [...new Set([...byWeight.slice(0, maxClaims - Math.floor(maxClaims / 16)), ...all])];
    const displaced = ranked.splice(maxClaims);
    for (const { claim } of displaced) this.refund(claim);
    ranked.sort((a, b) => Number(b.known) - Number(a.known) || Buffer.compare(a.claim.host, b.claim.host));
    return ranked;
  }

  refund(claim: Pick<pb.Claim, "host">): void {
    const account = this.books.account(claim.host);
    account.balance += account.staked;
    account.staked = 0n;
    this.posted.delete(hex(claim.host));
  }
}
