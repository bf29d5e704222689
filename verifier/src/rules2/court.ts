// A sealed epoch under rules 1 and 2: the review that turns votes and rulings into facts.
import { Basis, Outcome, type Ballot, type Opening, type Ruling } from "../../gen/assay/v1/record_pb.js";
import type { Books } from "../books.js";
import type { Deadlines } from "../deadlines.js";
import { Draw, FIRST_SLOTS } from "../draw.js";
import { at, hex, least } from "../frame.js";
import type { Decision, Sealed, Settlement } from "../sealed.js";
import { castBallot } from "./ballots.js";
import { NO_BRIEF, briefOf, hashBrief } from "./briefs.js";
import { applyRuling } from "./rulings.js";
import { settle } from "./settlement.js";
import { Committee, Trial, Validator } from "./trial.js";

/** Runs the validation and escalation phases. */
export class Court {
  readonly books: Books;
  readonly trials: Trial[];
  /** By row. */
  readonly validators: Validator[];
  private skipping = false;
  private readonly firstDraw: Draw;
  private readonly secondDraw: Draw;

  /** `briefHashes` stand in for outputs that the export lacks. They are by host in hex. */
  constructor(
    readonly sealed: Sealed,
    private readonly briefHashes?: ReadonlyMap<string, Uint8Array>,
  ) {
    const { books, table, seal, selection } = sealed;
    this.books = books;
    this.trials = selection.claims.map((claim, index) => new Trial(index, claim));
    this.validators = table.rows.map((_, row) => new Validator(row));
    this.firstDraw = new Draw(table, seal.id, 1, seal.claims, FIRST_SLOTS);
    this.secondDraw = new Draw(table, seal.id, 2, seal.claims, books.params.escalationSlots);
  }

  get canSettle(): boolean {
    return this.sealed.deadlines.allowSettlement && this.trials.every((t) => t.closed && t.waiting.length === 0);
  }

  private get passed(): Deadlines["passed"] {
    return this.sealed.deadlines.passed;
  }

  hasten(): void {
    const { now, timetable } = this.books;
    this.sealed.deadlines.hasten();
    for (const trial of this.trials) trial.rerunAt &&= least(trial.rerunAt, now + timetable.validationMs / 4n);
  }

  /** Does all that has come due. */
  advance(): void {
    const { midpoint, deadline, secondDeadline, abandonment } = this.sealed.deadlines.advance();
    if (midpoint || deadline) this.decideSkipping();
    if (midpoint || deadline || secondDeadline || abandonment) this.reviewAll();
  }

  /** Takes a valid opening of this epoch. */
  open(opening: Opening): void {
    const { host, score, outputs } = opening;
    const trial = at(this.trials, this.sealed.claimOf(opening));
    if (trial.opened || trial.closed) return;
    trial.opened = { ...opening, at: this.books.now };
    trial.briefHash =
      outputs.length > 0
        ? hashBrief(briefOf(trial.index, host, score, outputs))
        : (this.briefHashes?.get(hex(host)) ?? NO_BRIEF);
    if (!this.passed.midpoint) trial.first = new Committee(this.firstDraw.committee(trial.index));
    this.review(trial);
  }

  cast(ballot: Ballot, hash: Uint8Array): void {
    castBallot(this, ballot, hash);
  }

  rule(ruling: Ruling): void {
    applyRuling(this, ruling);
  }

  /** Forgets the old keepers' words on disputes that have not ended. */
  changeKeepers(): void {
    for (const trial of this.trials) trial.disputes.forEach((dispute) => dispute.words.clear());
    this.reviewAll();
  }

  settle(workedMs: bigint): Settlement {
    return settle(this, workedMs);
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

  private reviewAll(): void {
    for (const trial of this.trials) this.review(trial);
  }

  review(trial: Trial): void {
    trial.verdict ??= this.sealed.recordFact(trial, this.verdictOn(trial), trial.first);
    if (trial.undecided) trial.resolution ??= this.sealed.recordFact(trial, this.resolutionOf(trial), trial.second);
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

  private verdictOn(trial: Trial): Decision | undefined {
    if (!trial.first) return this.passed.midpoint ? [Outcome.UNDECIDED, Basis.UNOPENED] : undefined;
    const { valid, invalid, silent, quorum } = trial.first;
    const rest = this.passed.deadline ? 0 : silent;
    if (valid >= quorum && trial.cleared) return [Outcome.PASSED, Basis.COMMITTEE];
    if (invalid >= quorum && trial.isFalse) return [Outcome.FAILED, Basis.COMMITTEE];
    if (valid + rest >= quorum && !trial.isFalse) return undefined;
    if (invalid + rest >= quorum && (rest > 0 || !trial.cleared)) return undefined;
    return [Outcome.UNDECIDED, this.passed.deadline ? Basis.DEADLINE : Basis.DEADLOCK];
  }

  private resolutionOf(trial: Trial): Decision | undefined {
    if (trial.isFalse) return [Outcome.REJECTED, Basis.RULING];
    if (!trial.opened && this.passed.abandonment) return [Outcome.ABANDONED, Basis.UNOPENED];
    if (!trial.cleared) return undefined;
    if (trial.second && trial.second.valid >= trial.second.quorum) return [Outcome.UPHELD, Basis.SECOND_COMMITTEE];
    return trial.cleanAll ? [Outcome.UPHELD, Basis.RERUN] : undefined;
  }
}
