// The lengths of time that the open epoch runs by, its place in the period, and its grace after outages.
import type { Params } from "../gen/assay/v1/record_pb.js";
import { greatest, least } from "./frame.js";

const TICKS_PER_WINDOW = 40n;
const MIN_TICK_MS = 50n;
const MAX_TICK_MS = 1000n;
const OUTAGE_TICKS = 5n;
const MAX_GRACE_MS = 30_000n;

export class Timetable {
  /** A longer gap between two stamps is an outage. */
  outageMs = 0n;
  validationMs = 0n;
  escalationMs = 0n;
  graceEnd = 0n;
  private periodMs = 0n;

  constructor(
    params: Params,
    public dueAt: bigint,
  ) {
    this.adopt(params);
  }

  get nextDueAt(): bigint {
    return this.dueAt + this.periodMs;
  }

  isOverAPeriodAfter(stamp: bigint): boolean {
    return this.dueAt > stamp + this.periodMs;
  }

  /** Runs wholly by these params. */
  adopt(params: Params): void {
    this.outageMs = OUTAGE_TICKS * tickOf(params);
    this.validationMs = params.validationMs;
    this.escalationMs = params.escalationMs;
    this.periodMs = periodOf(params);
  }

  /** Takes the period of these params, and their windows where those are shorter. */
  shorten(params: Params): void {
    this.validationMs = least(this.validationMs, params.validationMs);
    this.escalationMs = least(this.escalationMs, params.escalationMs);
    this.periodMs = periodOf(params);
  }

  /** Gives hosts time to come back from an outage that has just ended. */
  extendGrace(now: bigint, gap: bigint): void {
    this.graceEnd = greatest(this.graceEnd, now + least(gap, MAX_GRACE_MS));
  }

  /** Drops the whole periods that were missed before the work phase began. */
  beginWork(workAt: bigint): void {
    this.dueAt = this.dueAt === 0n ? workAt : workAt - ((workAt - this.dueAt) % this.periodMs);
  }
}

export function periodOf({ periodMs, workMs, validationMs, escalationMs }: Params): bigint {
  return periodMs || workMs + validationMs + escalationMs;
}

export function tickOf(params: Params): bigint {
  const tick = least(params.workMs, least(params.validationMs, params.escalationMs)) / TICKS_PER_WINDOW;
  return least(greatest(tick, MIN_TICK_MS), MAX_TICK_MS);
}
