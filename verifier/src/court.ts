// A sealed epoch: its deadlines, and the review that turns votes and rulings into facts.
import { isDeepStrictEqual } from "node:util";
import { Basis, Outcome, type Fact, type Opening, type Seal } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import type { Selection } from "./claims.js";
import { Draw, FIRST_SLOTS, type Table } from "./draw.js";
import { demand } from "./errors.js";
import { hex, least, same } from "./frame.js";
import { briefOf, hashBrief } from "./puzzle.js";
import { Committee, Trial, Validator } from "./trial.js";

type Finding = [Outcome, Basis];

/** Runs the validation and escalation phases. */
export class Court {
  readonly selection: Selection;
  readonly trials: Trial[];
  /** By key in hex. */
  readonly claimants: Map<string, Trial>;
  readonly validators: Map<string, Validator>;
  /** The hashes of the ballots taken so far. */
  readonly ballots = new Set<string>();
  readonly seedAt: bigint;
  midpoint: bigint;
  deadline: bigint;
  /** 0 until the deadline has passed. */
  secondDeadline = 0n;
  dutiesExcused: boolean;
  private abandonAt = 0n;
  private lost = 0n;
  private skipping = false;
  private passed = { midpoint: false, deadline: false, secondDeadline: false, abandonment: false };
  private readonly firstDraw: Draw;
  private readonly secondDraw: Draw;

  constructor(
    readonly books: Books,
    readonly table: Table,
    readonly seal: Seal,
    { selection, excused }: { selection: Selection; excused: boolean },
  ) {
    const { claims } = selection;
    this.selection = selection;
    this.dutiesExcused = excused;
    this.trials = claims.map((claim, index) => new Trial(index, claim));
    this.claimants = new Map(this.trials.map((trial) => [hex(trial.claim.host), trial]));
    this.validators = new Map(table.rows.map(({ key }, row) => [hex(key), new Validator(row)]));
    this.seedAt = books.now;
    this.midpoint = books.now + books.timetable.validationMs / 2n;
    this.deadline = books.now + books.timetable.validationMs;
    this.firstDraw = new Draw(table, seal.id, 1, claims.length, FIRST_SLOTS);
    this.secondDraw = new Draw(table, seal.id, 2, claims.length, books.params.escalationSlots);
  }

  get canSettle(): boolean {
    const { now, timetable } = this.books;
    if (!this.passed.deadline || now < timetable.graceEnd) return false;
    return this.trials.every((trial) => trial.closed && trial.waiting.length === 0);
  }

  /** Whether a vote of this round comes too late. */
  isOver(round: number): boolean {
    return round === 1 ? this.passed.deadline : this.passed.secondDeadline;
  }

  /** Charges an outage that lasted from the given stamp until now. */
  chargeOutage(since: bigint): void {
    const { now, timetable } = this.books;
    if (this.passed.deadline) {
      this.abandonAt += now - since;
    } else {
      this.lost += least(now, this.deadline) - since;
      this.dutiesExcused ||= this.lost > timetable.validationMs / 50n;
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
    for (const trial of this.trials) trial.rerunAt &&= least(trial.rerunAt, now + validationMs / 4n);
  }

  /** Does all that has come due. */
  advance(): void {
    const { now, timetable } = this.books;
    const was = this.passed;
    const deadline = now > this.deadline;
    if (deadline && !was.deadline) this.secondDeadline = this.abandonAt = now + timetable.escalationMs / 2n;
    this.passed = {
      midpoint: now > this.midpoint,
      deadline,
      secondDeadline: deadline && now > this.secondDeadline,
      abandonment: was.abandonment || (deadline && now >= this.abandonAt && now >= timetable.graceEnd),
    };
    if (this.passed.midpoint !== was.midpoint || deadline !== was.deadline) this.decideSkipping();
    if (!isDeepStrictEqual(this.passed, was)) this.reviewAll();
  }

  /** Takes a valid opening of this epoch. A pruned one comes with the hash of its brief. */
  open(opening: Opening, exportedBriefHash?: Uint8Array): void {
    const trial = this.claimants.get(hex(opening.host));
    demand(same(opening.sealId, this.seal.id), "it names another seal");
    demand(trial?.claim.score === opening.score && same(trial.claim.root, opening.root), "it opens no sealed claim");
    if (trial.opened || trial.closed) return;
    const briefHash =
      exportedBriefHash ?? hashBrief(briefOf(trial.index, opening.host, opening.score, opening.outputs));
    trial.opened = { ...opening, at: this.books.now, briefHash };
    if (!this.passed.midpoint) trial.first = new Committee(this.firstDraw.committee(trial.index));
    this.review(trial);
  }

  /** Marks a false accuser, which may clear the claims that it held up. */
  convict(accuser: Validator, trial: Trial): void {
    if (accuser.falseOn !== undefined) return;
    accuser.falseOn = trial.index;
    for (const accused of accuser.accused) this.review(accused);
  }

  /** Whether the keepers owe a re-run of all samples. */
  rerunDue(trial: Trial): boolean {
    const { second, rerunAt } = trial;
    if (rerunAt === undefined || trial.closed || (second && second.valid >= second.quorum)) return false;
    const reachable = second && !this.passed.secondDeadline && second.valid + second.silent >= second.quorum;
    return this.books.now >= rerunAt || (trial.undecided && !reachable);
  }

  reviewAll(): void {
    for (const trial of this.trials) this.review(trial);
  }

  review(trial: Trial): void {
    trial.verdict ??= this.record(trial, this.verdictOn(trial), trial.first);
    if (trial.undecided) trial.resolution ??= this.record(trial, this.resolutionOf(trial), trial.second);
    if (trial.closed || trial.escalatedAt !== undefined) return;
    if ((trial.undecided || this.passed.midpoint) && trial.cleared) this.escalate(trial);
  }

  private decideSkipping(): void {
    const sitting = this.trials.flatMap((trial) => (trial.first && !trial.isFalse ? [trial.first] : []));
    this.skipping = 3 * sitting.reduce((sum, first) => sum + first.silent, 0) > sitting.length * FIRST_SLOTS;
  }

  private escalate(trial: Trial): void {
    trial.escalatedAt = this.books.now;
    trial.rerunAt = this.books.now + this.books.timetable.validationMs / 4n;
    if (this.books.params.escalationSlots === 0 || this.passed.secondDeadline || this.skipping) return;
    trial.second = new Committee(this.secondDraw.committee(trial.index));
  }

  private verdictOn(trial: Trial): Finding | undefined {
    if (!trial.first) return this.passed.midpoint ? [Outcome.UNDECIDED, Basis.UNOPENED] : undefined;
    const { valid, invalid, silent, quorum } = trial.first;
    const rest = this.passed.deadline ? 0 : silent;
    if (valid >= quorum && trial.cleared) return [Outcome.PASSED, Basis.COMMITTEE];
    if (invalid >= quorum && trial.isFalse) return [Outcome.FAILED, Basis.COMMITTEE];
    if (valid + rest >= quorum && !trial.isFalse) return undefined;
    if (invalid + rest >= quorum && (rest > 0 || !trial.cleared)) return undefined;
    return [Outcome.UNDECIDED, this.passed.deadline ? Basis.DEADLINE : Basis.DEADLOCK];
  }

  private resolutionOf(trial: Trial): Finding | undefined {
    if (trial.isFalse) return [Outcome.REJECTED, Basis.RULING];
    if (!trial.opened && this.passed.abandonment) return [Outcome.ABANDONED, Basis.UNOPENED];
    if (!trial.cleared) return undefined;
    if (trial.second && trial.second.valid >= trial.second.quorum) return [Outcome.UPHELD, Basis.SECOND_COMMITTEE];
    return trial.cleanAll ? [Outcome.UPHELD, Basis.RERUN] : undefined;
  }

  private record(trial: Trial, finding: Finding | undefined, tally: Committee | undefined): Fact | undefined {
    if (!finding) return undefined;
    return this.books.record({
      outcome: finding[0],
      basis: finding[1],
      host: trial.claim.host,
      claim: trial.index,
      score: trial.claim.score,
      validSlots: tally?.valid,
      invalidSlots: tally?.invalid,
      digest: this.seal.id,
    });
  }
}
