// Claims in the work phase, and the choice of those that are sealed.
import type * as pb from "../gen/assay/v1/record_pb.js";
import { isBanned } from "./bans.js";
import { threshold } from "./bls.js";
import { isKnown, type Books } from "./books.js";
import type { MachineClass } from "./classes.js";
import { H, greatest, hex, least } from "./frame.js";
import { paceOf } from "./money.js";
import { isSameNote, mayHold, withHeld, type Held } from "./notes.js";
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
  /** The notes that keepers hold, by host in hex. */
  private readonly held = new Map<string, Held[]>();
  /** The last `seal_at` that each keeper has noted. */
  readonly noted = new Map<bigint, bigint>();

  constructor(private readonly books: Books) {}

  claimOf(host: Uint8Array): pb.Claim | undefined {
    return this.posted.get(hex(host))?.claim;
  }

  /** Takes a claim for the work phase of the given epoch, unless the rules refuse it. */
  post(claim: pb.Claim, epoch: pb.Epoch): void {
    const { now } = this.books;
    this.plan(claim, epoch, greatest(least(now, epoch.sealAt), now - this.passageMs(epoch)), 1)?.();
  }

  /** Takes a keeper's word that it held a claim at some `seal_at`. */
  note(claim: pb.Claim, epoch: pb.Epoch, keeper: bigint, sealAt: bigint): void {
    const { books } = this;
    const key = hex(claim.host);
    const [held, word] = [this.held.get(key) ?? [], { keeper, sealAt, score: claim.score, root: claim.root }];
    const replace = this.plan(claim, epoch, sealAt, 0);
    if (!this.posted.has(key) || !replace || !mayHold(held, word)) return;
    const seconded = held.some((other) => isSameNote(other, word) && books.isKeeper(other.keeper));
    if (seconded || books.roster.keepers.length === 1) replace();
    else this.held.set(key, withHeld(held, word));
  }

  private passageMs({ sealAt }: pb.Epoch): bigint {
    const { rules, roster, clock, params } = this.books;
    const done = roster.keepers.filter(
      ({ id }) => clock.hasReported(id, sealAt) || (this.noted.get(id) ?? 0n) >= sealAt,
    );
    if (rules < 5 || (rules >= 7 && done.length >= threshold(roster.keepers.length))) return 0n;
    return least(PASSAGE_TICKS * tickOf(params), MAX_PASSAGE_MS);
  }

  /** What takes a claim as of some time, and as so many posts, unless the rules refuse it. */
  private plan(claim: pb.Claim, { workAt, wideOpenings }: pb.Epoch, countedAt: bigint, newPosts: number) {
    const { classes, accounts, rules, now } = this.books;
    const key = hex(claim.host);
    const [account, last] = [accounts.get(key), this.posted.get(key)];
    const params = classes.find(({ name }) => name === claim.class)?.params;
    const ownClass = account?.weight ? account.class : (last?.claim ?? claim).class;
    if (!params || claim.class !== ownClass) return undefined;
    if (!account || claim.score < params.minScore || claim.score > MAX_SCORE) return undefined;
    if (isBanned(this.books, account, this.books.epoch)) return undefined;
    const quarter = rules === 1 ? 0n : (4n * (now - workAt)) / params.workMs;
    const posts = (last?.quarter === quarter ? last.posts : 0) + newPosts;
    if (posts > MAX_POSTS_PER_QUARTER || (last && claim.score <= last.claim.score)) return undefined;
    const afterMs = countedAt - workAt;
    const pace = (score: bigint, afterMs: bigint) => paceOf(score, params.workMs, greatest(afterMs, params.workMs));
    if (last && rules >= 4 && !wideOpenings) {
      const held = pace(last.claim.score, last.afterMs);
      if (pace(claim.score, afterMs) < held - held / PACE_NOISE_PARTS) return undefined;
    }
    const stake = stakeOf(rules, params, rules >= 5 ? pace(claim.score, afterMs) : claim.score);
    if (account.balance + account.staked < stake) return undefined;
    return () => {
      account.balance += account.staked - stake;
      account.staked = stake;
      this.posted.set(key, { claim, afterMs, quarter, posts });
    };
  }

  forgetPostCounts(): void {
    for (const posted of this.posted.values()) posted.posts = 0;
  }

  refundAll(): void {
    for (const { claim } of this.posted.values()) this.refund(claim);
    this.noted.clear();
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
    this.held.delete(hex(claim.host));
  }
}
