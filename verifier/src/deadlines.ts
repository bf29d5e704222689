// The times of a sealed epoch, which all versions of the rules share.
import type { Books } from "./books.js";
import { greatest, least } from "./frame.js";

const LATE_OPENING_MS = 8n;
const MAX_BACKLOG_MS = 30_000n;

export class Deadlines {
  readonly seedAt: bigint;
  midpoint: bigint;
  deadline: bigint;
  /** 0 until the deadline has passed. */
  secondDeadline = 0n;
  /** 0 until a keeper's word has counted. */
  backloggedAt = 0n;
  passed = { midpoint: false, deadline: false, secondDeadline: false, abandonment: false };
  private abandonAt = 0n;
  private lost = 0n;
  private firstCalledAt?: bigint;
  private backlogEnd = 0n;
  private wordEnd = 0n;
  private congested = false;

  constructor(
    private readonly books: Books,
    public dutiesExcused: boolean,
  ) {
    this.seedAt = books.now;
    this.midpoint = books.now + books.timetable.validationMs / 2n;
    this.deadline = books.now + books.timetable.validationMs;
  }

  /** Whether only open claims can still keep the epoch from settling. */
  get allowSettlement(): boolean {
    const end = greatest(this.books.timetable.graceEnd, this.wordEnd);
    return this.passed.deadline && this.books.now >= end && !this.secondRoundIsAwaited;
  }

  /** The slots of a second committee that is called after this stamp are not owed. */
  get lastOwedCall(): bigint {
    return this.deadline - this.books.params.validationMs / 4n;
  }

  private get secondRoundIsAwaited(): boolean {
    if (this.books.rules < 4 || this.dutiesExcused || this.passed.secondDeadline) return false;
    return this.firstCalledAt !== undefined && this.firstCalledAt <= this.lastOwedCall;
  }

  noteCall(): void {
    this.firstCalledAt ??= this.books.now;
  }

  noteCongestion(): void {
    this.congested = this.dutiesExcused = true;
  }

  /** Lengthens the backlog for one of so many claims, which was opened after the midpoint. */
  noteLateOpening(claims: number): void {
    const { now, timetable } = this.books;
    const share = this.congested ? (2n * (timetable.validationMs + timetable.escalationMs)) / BigInt(claims) : 0n;
    this.backlogEnd = least(greatest(this.backlogEnd, now) + greatest(share, LATE_OPENING_MS), now + MAX_BACKLOG_MS);
  }

  /** Lengthens the backlog on a keeper's word. */
  noteBacklog(): void {
    const { now, timetable } = this.books;
    const latest = greatest(this.deadline, this.abandonAt) + 2n * (timetable.validationMs + timetable.escalationMs);
    const end = least(now + least(timetable.validationMs, MAX_BACKLOG_MS), latest);
    if (end <= this.wordEnd) return;
    this.wordEnd = end;
    this.backlogEnd = greatest(this.backlogEnd, end);
    this.backloggedAt ||= now;
  }

  /** Whether a round's deadline has passed. */
  isOver(round: number): boolean {
    return round === 1 ? this.passed.deadline : this.passed.secondDeadline;
  }

  /** Charges an outage that lasted from the given stamp until now. */
  chargeOutage(since: bigint): void {
    const { now, timetable } = this.books;
    if (this.passed.deadline) {
      this.abandonAt += now - since;
      this.dutiesExcused ||= this.secondRoundIsAwaited;
    } else {
      this.lost += least(now, this.deadline) - since;
      this.dutiesExcused ||= this.books.rules >= 4 || this.lost > timetable.validationMs / 50n;
    }
  }

  /** Brings every time that is still to come within the timetable's windows, counted from now. */
  hasten(): void {
    const { now } = this.books;
    const { validationMs, escalationMs } = this.books.timetable;
    if (this.passed.deadline) {
      this.abandonAt = least(this.abandonAt, now + escalationMs / 2n);
      this.secondDeadline = least(this.secondDeadline, this.abandonAt);
    } else {
      this.dutiesExcused ||= now + validationMs < this.deadline;
      this.midpoint = least(this.midpoint, now + validationMs / 2n);
      this.deadline = least(this.deadline, now + validationMs);
    }
  }

  /** Moves to the present stamp, and says which times that passes. */
  advance(): Deadlines["passed"] {
    const { now, timetable } = this.books;
    const was = this.passed;
    const deadline = now > this.deadline;
    if (deadline && !was.deadline) this.secondDeadline = this.abandonAt = now + timetable.escalationMs / 2n;
    this.passed = {
      midpoint: now > this.midpoint,
      deadline,
      secondDeadline: deadline && now > this.secondDeadline,
      abandonment:
        was.abandonment || (deadline && now >= this.abandonAt && now >= greatest(timetable.graceEnd, this.backlogEnd)),
    };
    return {
      midpoint: this.passed.midpoint && !was.midpoint,
      deadline: deadline && !was.deadline,
      secondDeadline: this.passed.secondDeadline && !was.secondDeadline,
      abandonment: this.passed.abandonment && !was.abandonment,
    };
  }
}
