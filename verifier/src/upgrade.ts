// What the upgrades of the rules do to the books and to votes already cast.
import type { Books } from "./books.js";
import { Court } from "./court.js";
import { ALL_ORDERS, cutOff } from "./cutoffs.js";
import { at, greatest, least } from "./frame.js";
import type { Replay } from "./replay.js";
import type { Court as OldCourt } from "./rules2/court.js";

/** Rules 2 raise the fee to the reward of this many units, or of fewer if the least score is below the full one. */
const FEE_UNITS = 1600n;
const FULL_FEE_SCORE = 16_384n;

/** Takes the steps up to rules 4 that a batch of the given version brings about. The open epoch goes on through those. */
export function upgradeInPlace(replay: Replay, version: number, index: bigint, stamp: bigint): void {
  const { books } = replay;
  if (version >= 2 && books.rules === 1) upgradeToRules2(replay, stamp);
  if (version >= 3 && books.rules === 2) upgradeToRules3(replay, stamp);
  if (version >= 4 && books.rules === 3) upgradeToRules4(replay, index, stamp);
}

function upgradeToRules2({ books, stage, summary }: Replay, stamp: bigint): void {
  books.rules = 2;
  summary.upgradedAt = stamp;
  books.timetable.dueAt = summary.workAt;
  if (stage.phase === "work") summary.sealAt = stage.sealAt;
  if (stage.phase === "sealed") summary.dutiesExcused = true;
  if (stage.phase === "court") stage.court.sealed.deadlines.dutiesExcused = true;
  raiseFee(books);
}

function upgradeToRules3({ books, stage, summary, shares, pool }: Replay, stamp: bigint): void {
  books.rules = 3;
  summary.upgradedAt = stamp;
  summary.carriedEpochs = books.origin.carriedEpochs = 0;
  payBack(books);
  shares.clear();
  pool.forgetPostCounts();
  if (stage.phase === "waiting" || stage.phase === "challenge") return;
  summary.dutiesExcused = summary.wideOpenings = true;
  if (stage.phase !== "court" || stage.court instanceof Court) return;
  summary.inheritedVotes = stage.court.sealed.deadlines.dutiesExcused = true;
  stage.court = inheritVotes(stage.court);
}

function upgradeToRules4({ books, summary }: Replay, index: bigint, stamp: bigint): void {
  books.rules = 4;
  cutOff(books, ALL_ORDERS, books.epoch, index);
  summary.upgradedAt = stamp;
}

function raiseFee(books: Books): void {
  const { fee, rewardPerUnit, minScore } = books.nextParams;
  const leastFee = (rewardPerUnit * FEE_UNITS * least(minScore, FULL_FEE_SCORE)) / FULL_FEE_SCORE;
  books.nextParams = { ...books.nextParams, fee: greatest(fee, leastFee) };
}

/** Pays what rules 2 had left unpaid. */
function payBack(books: Books): void {
  for (const [key, account] of [...books.accounts].sort(([a], [b]) => (a < b ? -1 : 1))) {
    books.backPay.set(key, books.reward(account, account.unpaid));
    account.unpaid = 0n;
  }
}

/** Carries an epoch whose voting has begun over to rules 3. */
export function inheritVotes(old: OldCourt): Court {
  const court = new Court(old.sealed, true);
  for (const trial of court.trials) {
    const was = at(old.trials, trial.index);
    const { opened, rulings, isFalse, accepted, verdict, resolution, first } = was;
    const { calledAt, secondVotes, briefHash } = was.record(old.sealed.books.params);
    Object.assign(trial, { opened, rulings, isFalse, accepted, verdict, resolution, calledAt });
    trial.inherited = { secondVotes, briefHash };
    court.changed.add(trial);
    if (!first) continue;
    trial.openedInTime = trial.hasFirstCommittee = true;
    trial.first.votes.set(first.votes);
    trial.first.valid = first.valid;
    trial.first.invalid = first.invalid;
  }
  return court;
}

/** Forgets what a checkpoint would not hold, so that the open epoch can begin again under rules 5. */
export function openAgain(books: Books): void {
  books.rules = 5;
  books.signers.clear();
  books.addSigners();
  books.backPay.clear();
  books.uncoveredFees.length = 0;
  books.timetable.adopt(books.params);
  books.timetable.graceEnd = 0n;
}
