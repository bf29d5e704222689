// The service clock: the time in which keepers served hosts, and the milestones that wait for it.
import type { Heartbeat } from "../gen/assay/v1/record_pb.js";
import { threshold } from "./bls.js";
import type { Books } from "./books.js";
import { at, greatest, least } from "./frame.js";
import { tickOf } from "./timetable.js";

const KEPT_SPANS = 8;
const MAX_GRACE_MS = 30_000n;
const MIN_RETURN_MS = 10_000n;
const MIN_SERVICE_MS = 5000n;
/** An outage that begins within this many ticks of the challenge may have hidden it. */
const HEARING_TICKS = 5n;
const MAX_RESTARTS = 3;

/** The milliseconds after `since`, up to and including `until`. */
export interface Span {
  since: bigint;
  until: bigint;
}

const holds = (spans: Span[], ms: bigint) => spans.some(({ since, until }) => since < ms && ms <= until);
const endOf = (spans: Span[]) => spans.at(-1)?.until ?? 0n;

export class Milestone {
  due = 0n;
  published = 0n;
  graceUsed = 0n;
}

export class ServiceClock {
  servedUntil = 0n;
  outageMs = 0n;
  /** How often outages have started the work again. */
  restarts = 0;
  /** The keepers that have told their hosts this challenge in time. */
  readonly told = new Set<bigint>();
  /** The stamp that began the work, validation or escalation phase. */
  windowAt = 0n;
  readonly seal = new Milestone();
  readonly midpoint = new Milestone();
  readonly deadline = new Milestone();
  readonly secondDeadline = new Milestone();
  private lastOutage = { since: 0n, until: 0n, spoilt: 0n };
  private readonly spans = new Map<bigint, Span[]>();

  constructor(private readonly books: Books) {}

  /** The milestones that it has yet to reach, in order. */
  get open(): Milestone[] {
    return [this.seal, this.midpoint, this.deadline, this.secondDeadline].filter(({ due }) => due > this.servedUntil);
  }

  setDue(milestone: Milestone, due: bigint): void {
    milestone.due = due;
    milestone.published = milestone === this.seal ? due : greatest(due, this.books.now);
  }

  /** Keeps the present stamp from passing a milestone that is open. */
  holdOpen(): void {
    for (const milestone of this.open) this.setDue(milestone, milestone.due);
  }

  hasReported(keeper: bigint, ms: bigint): boolean {
    return endOf(this.spans.get(keeper) ?? []) >= ms;
  }

  hasServed(keeper: bigint, ms: bigint): boolean {
    return holds(this.spans.get(keeper) ?? [], ms);
  }

  /** Takes a keeper's heartbeat, and returns whether it counts. */
  hear(keeper: bigint, heartbeat: Heartbeat): boolean {
    const all = this.spans.get(keeper) ?? [];
    const [since, until] = [greatest(heartbeat.since, endOf(all)), least(heartbeat.until, this.books.now)];
    if (!this.books.isKeeper(keeper) || since > until || until <= endOf(all)) return false;
    const spans = all.filter((span) => span.since < span.until);
    const last = spans.at(-1);
    if (last?.until === since) last.until = until;
    else spans.push({ since, until });
    this.spans.set(keeper, spans.slice(-KEPT_SPANS));
    return true;
  }

  /** The longest runs of served time after `servedUntil`. */
  servedRuns(): Span[] {
    const keepers = this.books.roster.keepers.map(({ id }) => this.spans.get(id) ?? []);
    const ends = keepers.flat().flatMap(({ since, until }) => [since, until]);
    const cuts = [this.servedUntil, ...new Set(ends.filter((ms) => ms > this.servedUntil))];
    cuts.sort((a, b) => Number(a - b));
    const runs: Span[] = [];
    // Nothing changes between two cuts, so the last millisecond stands for all.
    for (const [i, until] of cuts.slice(1).entries()) {
      const heard = keepers.filter((spans) => endOf(spans) >= until).length;
      const serving = keepers.filter((spans) => holds(spans, until)).length;
      if (heard < threshold(keepers.length) || 2 * serving < heard) continue;
      const [since, last] = [at(cuts, i), runs.at(-1)];
      if (last?.until === since) last.until = until;
      else runs.push({ since, until });
    }
    return runs;
  }

  /** Whether an outage in the work phase starts that again. */
  spoilsWork(outage: Span, workAt: bigint): boolean {
    const { params, roster } = this.books;
    const lost = this.spoiltBy(outage, workAt);
    const [before, tick] = [greatest(outage.since - workAt, 0n), tickOf(params)];
    const hidChallenge = before <= HEARING_TICKS * tick && this.told.size < threshold(roster.keepers.length);
    return (hidChallenge || lost > params.workMs) && lost > greatest(before, tick) && this.restarts < MAX_RESTARTS;
  }

  private spoiltBy({ since, until }: Span, workAt: bigint): bigint {
    const last = this.lastOutage;
    const length = greatest(last.until - last.since, this.books.rules >= 7 ? last.spoilt : 0n);
    const follows = last.until > workAt && since - last.until < least(length, MIN_SERVICE_MS);
    return greatest(until - greatest(since, workAt), 0n) + (this.books.rules >= 6 && follows ? last.spoilt : 0n);
  }

  /** Moves the open milestones, of which there is at least one, for an outage. */
  makeUpFor({ since, until }: Span, workAt: bigint): void {
    this.lastOutage = { since, until, spoilt: this.spoiltBy({ since, until }, workAt) };
    const { open } = this;
    const next = at(open, 0);
    const lost = greatest(until - greatest(since, this.windowAt), 0n);
    const hostsBackAt = until + least(until - since, MAX_GRACE_MS);
    const grace = least(greatest(hostsBackAt - next.due - lost, 0n), MAX_GRACE_MS - next.graceUsed);
    const { workMs } = this.books.params;
    const toReturn = until + greatest(workMs / 4n, MIN_RETURN_MS);
    const toRaise = until > workAt + workMs ? workAt + workMs + (2n * workMs) / 5n : 0n;
    const needed = greatest(greatest(toReturn, toRaise) - next.due, 0n);
    const worksOn = this.books.rules >= 6 && next === this.seal && since > this.windowAt;
    const added = worksOn ? least(lost + grace, needed) : lost + grace;
    next.graceUsed += greatest(added - lost, 0n);
    this.outageMs += added;
    for (const milestone of open) this.setDue(milestone, milestone.due + added);
  }
}
