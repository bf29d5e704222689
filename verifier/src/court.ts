// A sealed epoch under today's rules: openings, calls, and the review that turns votes and rulings into facts.
import { Basis, Outcome, type Ballot, type Call, type Opening, type Ruling } from "../gen/assay/v1/record_pb.js";
import { castBallot } from "./ballots.js";
import { FIRST_SLOTS, quorum } from "./draw.js";
import { lostQuorumToLateness } from "./duties.js";
import { demand, demandFit } from "./errors.js";
import { at, same } from "./frame.js";
import { idleSlots } from "./peak.js";
import { hasFailed, jobOf, namesModule, shortOutput, shortRunner } from "./puzzle.js";
import { Round } from "./round.js";
import { applyRuling } from "./rulings.js";
import { ALL_SAMPLES, decodeSamples, spotSamples } from "./samples.js";
import type { Decision, Sealed, Settlement } from "./sealed.js";
import { settle } from "./settlement.js";
import { Draws } from "./snapshot.js";
import { Committee, Trial } from "./trial.js";

const QUORUM = quorum(FIRST_SLOTS);
export const MOST_FAILED = 64;

/** Runs the validation and escalation phases. */
export class Court {
  /** The late votes of each logged ballot of round 1, by its hash. */
  readonly lateVotes = new Map<string, { claim: number; slot: number }[]>();
  readonly trials: Trial[];
  /** The claims to review at the end of the entry. */
  readonly changed = new Set<Trial>();
  /** One round, or two if the epoch has second committees. */
  readonly rounds: { round: Round; draw: Draws }[];
  /** How many claims each keeper has called, and the most that it has wanted to. */
  private readonly callers = new Map<bigint, { called: number; wanted: number }>();

  constructor(
    readonly sealed: Sealed,
    /** Voting began under older rules. */
    readonly inheritedVotes = false,
  ) {
    const { books, table, seal, selection } = sealed;
    const numbers = books.params.escalationSlots === 0 || inheritedVotes ? [1] : [1, 2];
    this.rounds = numbers.map((number) => {
      const round = new Round(seal.id, number);
      return { round, draw: new Draws(books, table, selection.claims, seal.id, number, round.slots) };
    });
    const { round, draw } = at(this.rounds, 0);
    const idle = new Map(books.classes.map((own) => [own.name, idleSlots(books, own)]));
    this.trials = selection.claims.map((claim, index) => {
      const { params } = books.classOf(claim);
      const spot = spotSamples(books.rules, namesModule(params.puzzle));
      const first = new Committee(round, draw.committee(index), ALL_SAMPLES, spot, idle.get(claim.class));
      return new Trial(index, claim, params, first);
    });
  }

  get canSettle(): boolean {
    return this.sealed.deadlines.allowSettlement && this.trials.every((trial) => trial.closed) && !this.awaitsVotes;
  }

  private get awaitsVotes(): boolean {
    const { books, deadlines } = this.sealed;
    if (books.rules < 5 || deadlines.dutiesExcused || deadlines.passed.secondDeadline) return false;
    const awaits = (first: Committee) =>
      first.silent > first.lateValid.size ||
      (books.rules >= 6 && lostQuorumToLateness(first) && [...first.lateValid.values()].includes(false));
    return this.trials.some(({ isOwed, hasFirstCommittee, first }) => isOwed && hasFirstCommittee && awaits(first));
  }

  private get isCongested(): boolean {
    const { books, table } = this.sealed;
    const unopened = this.trials.filter(({ opened }) => !opened);
    return 3n * unopened.reduce((sum, { claim }) => sum + books.account(claim.host).weight, 0n) > 2n * table.total;
  }

  /** Whether a round's voting is closed. */
  isOver(round: number): boolean {
    return this.inheritedVotes || this.sealed.deadlines.isOver(round);
  }

  /** Does all that has come due. */
  advance(): void {
    const { midpoint, deadline, abandonment } = this.sealed.deadlines.advance();
    if (midpoint && this.sealed.books.rules === 4 && this.isCongested) this.sealed.stamped?.noteCongestion();
    if (midpoint || deadline || abandonment) this.reviewAll();
  }

  reviewAll(): void {
    for (const trial of this.trials) this.review(trial);
  }

  hasten(): void {
    this.sealed.deadlines.hasten();
  }

  /** Takes a valid opening of this epoch. */
  open(opening: Opening): void {
    const { books, deadlines } = this.sealed;
    const trial = at(this.trials, this.sealed.claimOf(opening));
    const failed = ALL_SAMPLES.filter((sample) => hasFailed(trial.params, shortOutput(opening.outputs, sample))).length;
    demandFit(failed <= (books.rules >= 4 ? MOST_FAILED : 0), `the module failed on ${failed} of its samples`);
    if (trial.opened || trial.closed) return;
    trial.opened = { ...opening, at: books.now };
    trial.hasFailedSample = failed > 0;
    this.changed.add(trial);
    if (deadlines.passed.midpoint && books.rules === 4) this.sealed.stamped?.noteLateOpening(this.trials.length);
    if (deadlines.passed.midpoint) return;
    trial.openedInTime = true;
    trial.hasFirstCommittee = at(this.rounds, 0).draw.hasCommittees(trial.claim.class);
    for (const [vote, key] of trial.early.splice(0)) trial.first.mark(vote, key, opening.outputs);
  }

  cast(ballot: Ballot, hash: Uint8Array, keeper: bigint): void {
    castBallot(this, ballot, hash, keeper);
  }

  rule(ruling: Ruling): void {
    const trial = this.trials[ruling.claim];
    if (!trial?.opened) return;
    this.rerun(trial.opened, ruling);
    applyRuling(this, trial, ruling);
  }

  /** A ruling that its re-run shows false is a discrepancy, whether or not it would count. */
  rerun(opened: Opening, { claim, clean, wrong, sample }: Ruling): void {
    const { books, seal } = this.sealed;
    const puzzle = books.puzzleOf(at(this.trials, claim).claim);
    const run = shortRunner(puzzle, jobOf(books.networkId, books.epoch, seal.challenge, opened.host), opened);
    const isRight = (s: number) => same(run(s), shortOutput(opened.outputs, s));
    for (const s of decodeSamples(clean)) demand(isRight(s), `it is clean, but sample ${s} is wrong`);
    demand(!wrong || !isRight(sample), `it calls sample ${sample} wrong, but the re-run is clean`);
  }

  call({ keeper, claims }: Call): void {
    const { books } = this.sealed;
    const second = this.rounds[1];
    if (!books.isKeeper(keeper) || !second || this.isOver(2)) return;
    const own = this.callers.get(keeper) ?? { called: 0, wanted: 0 };
    this.callers.set(keeper, own);
    const others = [...this.callers.values()].filter((other) => other !== own);
    const alone = books.rules < 5 || books.roster.keepers.length === 1;
    const quota = alone ? Infinity : Math.max(0, ...others.map(({ wanted }) => wanted));
    let nth = own.called;
    for (const index of new Set(claims)) {
      const trial = this.trials[index];
      if (!trial?.opened || trial.opened.at === books.now || trial.accepted || trial.isFalse || trial.second) continue;
      if (trial.givenUp || !second.draw.hasCommittees(trial.claim.class)) continue;
      const { spot, idleSlots: idle } = trial.first;
      const listed = trial.uncovered.filter((sample) => !spot.includes(sample) && !trial.disputes.has(sample));
      if (listed.length === 0) continue;
      own.wanted = Math.max(own.wanted, ++nth);
      if (nth > quota) continue;
      own.called = nth;
      trial.second = new Committee(second.round, second.draw.committee(index), listed, spot, idle);
      trial.calledAt = books.now;
      trial.calledIn = books.index;
      this.sealed.stamped?.noteCall();
    }
  }

  /** Forgets the old keepers' words. Their samples stay disputed. */
  changeKeepers(): void {
    for (const trial of this.trials) trial.disputes.forEach((words) => words.clear());
  }

  endEntry(): void {
    for (const trial of [...this.changed].sort((a, b) => a.index - b.index)) this.review(trial);
    this.changed.clear();
  }

  settle(workedMs: bigint, wideOpenings: boolean): Settlement {
    return settle(this, workedMs, wideOpenings);
  }

  private review(trial: Trial): void {
    if (trial.closed) return;
    const { sealed } = this;
    const newlyCovered = !trial.accepted && !trial.isFalse && !trial.givenUp && trial.uncovered.length === 0;
    const newlyAccepted = newlyCovered && !trial.hasFailedSample;
    trial.spoilt = newlyCovered && trial.hasFailedSample;
    trial.accepted ||= newlyAccepted;
    const worthless = trial.hasFailedSample || (trial.params.trial && !!trial.opened && !trial.accepted);
    trial.givenUp ||= worthless && !trial.spoilt && !trial.isFalse && sealed.deadlines.passed.abandonment;
    trial.verdict ??= sealed.recordFact(trial, this.verdictOn(trial), trial.first);
    if (trial.undecided) trial.resolution = sealed.recordFact(trial, this.resolutionOf(trial), trial.second);
    if (newlyAccepted && !trial.closed) {
      trial.acceptance = sealed.recordFact(trial, [Outcome.ACCEPTED, Basis.COVERED], trial.first);
    }
  }

  private verdictOn(trial: Trial): Decision | undefined {
    const { hasFirstCommittee, first, accepted, isFalse, givenUp, spoilt } = trial;
    if (!hasFirstCommittee) {
      if (trial.openedInTime) return [Outcome.UNDECIDED, Basis.SMALL_CLASS];
      return this.sealed.deadlines.passed.midpoint ? [Outcome.UNDECIDED, Basis.UNOPENED] : undefined;
    }
    if (givenUp) return [Outcome.UNDECIDED, Basis.DEADLINE];
    if (spoilt) return [Outcome.UNDECIDED, Basis.FAILED_UNIT];
    const rest = this.isOver(1) ? 0 : first.silent;
    if (first.valid >= QUORUM && accepted) return [Outcome.PASSED, Basis.COMMITTEE];
    if (first.invalid >= QUORUM && isFalse) return [Outcome.FAILED, Basis.COMMITTEE];
    if (first.valid + rest >= QUORUM && !isFalse) return undefined;
    if (first.invalid + rest >= QUORUM && !accepted) return undefined;
    return [Outcome.UNDECIDED, this.isOver(1) ? Basis.DEADLINE : Basis.DEADLOCK];
  }

  private resolutionOf({ isFalse, givenUp, spoilt, opened, accepted, second }: Trial): Decision | undefined {
    if (isFalse) return [Outcome.REJECTED, Basis.RULING];
    if (givenUp) return [Outcome.ABANDONED, Basis.RULING];
    if (spoilt) return [Outcome.ABANDONED, Basis.FAILED_UNIT];
    if (!opened && this.sealed.deadlines.passed.abandonment) return [Outcome.ABANDONED, Basis.UNOPENED];
    if (!accepted) return undefined;
    const helped = second?.listed.some((sample) => second.covers(sample));
    return [Outcome.UPHELD, helped ? Basis.SECOND_COMMITTEE : Basis.RERUN];
  }
}
