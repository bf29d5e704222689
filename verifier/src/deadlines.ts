// The times of a sealed epoch, which follow the service clock.
import type { Books } from "./books.js";
import type { Milestone, ServiceClock } from "./service.js";

export type Passed = Record<"midpoint" | "deadline" | "secondDeadline" | "abandonment", boolean>;

/** What the times of all versions of the rules have in common. */
export abstract class Deadlines {
  readonly seedAt: bigint;
  abstract readonly midpoint: bigint;
  abstract readonly deadline: bigint;
  /** 0 until the deadline has passed. */
  abstract readonly secondDeadline: bigint;
  /** Whether only claims and votes can still keep the epoch from settling. */
  abstract readonly allowSettlement: boolean;
  /** Only under rules 4, once a keeper's word has counted. */
  backloggedAt = 0n;
  /** 0 unless the upgrade to rules 5 has ended its windows. */
  closedOutAt = 0n;
  passed: Passed = { midpoint: false, deadline: false, secondDeadline: false, abandonment: false };

  constructor(
    protected readonly books: Books,
    public dutiesExcused: boolean,
  ) {
    this.seedAt = books.now;
  }

  /** The slots of a second committee that is called after this stamp are not owed. */
  get lastOwedCall(): bigint {
    return this.deadline - this.books.params.validationMs / 4n;
  }

  /** Whether a round's deadline has passed. */
  isOver(round: number): boolean {
    return round === 1 ? this.passed.deadline : this.passed.secondDeadline;
  }

  /** Moves to the present stamp, and says which times that passes. */
  advance(): Passed {
    const was = this.passed;
    const now = (this.passed = this.passedByNow());
    return {
      midpoint: now.midpoint && !was.midpoint,
      deadline: now.deadline && !was.deadline,
      secondDeadline: now.secondDeadline && !was.secondDeadline,
      abandonment: now.abandonment && !was.abandonment,
    };
  }

  /** Brings every time that is still to come within the timetable's windows, counted from now. */
  abstract hasten(): void;

  /** It also sets the second deadline, as the first passes. */
  protected abstract passedByNow(): Passed;
}

export class ServedDeadlines extends Deadlines {
  private readonly clock: ServiceClock;

  constructor(books: Books, dutiesExcused: boolean) {
    super(books, dutiesExcused);
    const { clock, now, timetable } = books;
    this.clock = clock;
    clock.windowAt = now;
    clock.setDue(clock.midpoint, now + timetable.validationMs / 2n);
    clock.setDue(clock.deadline, now + timetable.validationMs);
  }

  get midpoint(): bigint {
    return this.clock.midpoint.published;
  }

  get deadline(): bigint {
    return this.clock.deadline.published;
  }

  get secondDeadline(): bigint {
    return this.clock.secondDeadline.published;
  }

  get allowSettlement(): boolean {
    return this.passed.deadline;
  }

  hasten(): void {
    const { clock, now, timetable } = this.books;
    const bringWithin = (milestone: Milestone, ms: bigint) => {
      if (now + ms < milestone.due) clock.setDue(milestone, now + ms);
    };
    if (this.passed.deadline) return bringWithin(clock.secondDeadline, timetable.escalationMs / 2n);
    this.dutiesExcused ||= now + timetable.validationMs < this.deadline;
    bringWithin(clock.midpoint, timetable.validationMs / 2n);
    bringWithin(clock.deadline, timetable.validationMs);
  }

  protected passedByNow(): Passed {
    const { clock, now, timetable } = this.books;
    clock.holdOpen();
    const deadline = now > this.deadline;
    if (deadline && !this.passed.deadline) {
      clock.windowAt = now;
      clock.setDue(clock.secondDeadline, now + timetable.escalationMs / 2n);
    }
    const secondDeadline = deadline && now > this.secondDeadline;
    return { midpoint: now > this.midpoint, deadline, secondDeadline, abandonment: secondDeadline };
  }
}
