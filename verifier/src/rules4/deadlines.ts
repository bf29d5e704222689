// The times of a sealed epoch under rules 1 to 4, which go by gaps between stamps and by signs of overload.
import type { Books } from "../books.js";
import { Deadlines, type Passed } from "../deadlines.js";
import { greatest, least } from "../frame.js";

const LATE_OPENING_MS = 8n;
const MAX_BACKLOG_MS = 30_000n;

export class StampedDeadlines extends Deadlines {
  midpoint: bigint;
  deadline: bigint;
  secondDeadline = 0n;
  private abandonAt = 0n;
  private lost = 0n;
  private firstCalledAt?: bigint;
  private backlogEnd = 0n;
  private wordEnd = 0n;
  private congested = false;

  constructor(books: Books, dutiesExcused: boolean) {
    super(books, dutiesExcused);
    this.midpoint = books.now + books.timetable.validationMs / 2n;
    this.deadline = books.now + books.timetable.validationMs;
  }

  get allowSettlement(): boolean {
    const end = greatest(this.books.timetable.graceEnd, this.wordEnd);
    return this.passed.deadline && this.books.now >= end && !this.secondRoundIsAwaited;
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

  /** Ends every window now, as the upgrade to rules 5 does. */
  endAll(): void {
    const { now } = this.books;
    this.closedOutAt = now;
    this.dutiesExcused = true;
    this.midpoint = least(this.midpoint, now);
    this.deadline = least(this.deadline, now);
    this.secondDeadline = least(this.secondDeadline || now, now);
    this.passed = { midpoint: true, deadline: true, secondDeadline: true, abandonment: true };
  }

  protected passedByNow(): Passed {
    const { now, timetable } = this.books;
    const was = this.passed;
    const deadline = now > this.deadline;
    if (deadline && !was.deadline) this.secondDeadline = this.abandonAt = now + timetable.escalationMs / 2n;
    return {
      midpoint: now > this.midpoint,
      deadline,
      secondDeadline: deadline && now > this.secondDeadline,
      abandonment:
        was.abandonment || (deadline && now >= this.abandonAt && now >= greatest(timetable.graceEnd, this.backlogEnd)),
    };
  }
}
