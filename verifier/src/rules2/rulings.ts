// Keepers' rulings: each is re-run, and then counted.
import { Scope, type Ruling } from "../../gen/assay/v1/record_pb.js";
import { demand } from "../errors.js";
import { at, hex, same } from "../frame.js";
import { SAMPLES, jobOf } from "../puzzle.js";
import type { Sealed } from "../sealed.js";
import { firstWrong, openedOutput } from "./briefs.js";
import type { Court } from "./court.js";
import type { Dispute, Trial } from "./trial.js";

const SPOT_SAMPLES = 8;

/** The samples that a ruling covers, from the first up to the last's successor. */
export function samplesOf({ scope, sample }: Ruling): [number, number] {
  if (scope === Scope.SPOT) return [0, SPOT_SAMPLES];
  if (scope === Scope.ALL) return [0, SAMPLES];
  demand(scope === Scope.SAMPLE && sample < SAMPLES, `it has scope ${scope} and sample ${sample}`);
  return [sample, sample + 1];
}

/** Takes a ruling of this epoch. One that its re-run shows false is a discrepancy, whether or not it would count. */
export function applyRuling(court: Court, ruling: Ruling): void {
  const trial = court.trials[ruling.claim];
  demand(trial, "there is no such claim");
  rerun(court.sealed, trial, ruling);
  if (!court.books.isKeeper(ruling.keeper) || !counts(court, trial, ruling)) return;
  trial.rulings.push(ruling);
  if (ruling.wrong || ruling.scope === Scope.SAMPLE) hear(court, trial, trial.dispute(ruling.sample), ruling);
  else if (ruling.scope === Scope.SPOT) trial.cleanSpot = true;
  else trial.cleanAll = true;
  court.review(trial);
}

/** How many samples a ruling's keeper ran. */
export function samplesRun(ruling: Ruling): number {
  const [from, to] = samplesOf(ruling);
  return (ruling.wrong ? ruling.sample + 1 : to) - from;
}

function rerun({ books, seal }: Sealed, { opened }: Trial, ruling: Ruling): void {
  demand(opened, "the claim is not opened");
  const [from, to] = samplesOf(ruling);
  if (opened.outputs.length === 0)
    return demand(ruling.sample < to, `it names sample ${ruling.sample}, which it does not cover`);
  const job = jobOf(books.networkId, books.epoch, seal.challenge, opened.host);
  const wrong = firstWrong(books.params, job, opened, from, to);
  if (!wrong) return demand(!ruling.wrong, `it calls sample ${ruling.sample} wrong, but the re-run is clean`);
  demand(ruling.wrong, `it is clean, but sample ${wrong.sample} is wrong`);
  demand(ruling.sample === wrong.sample, `it names sample ${ruling.sample}, but the first wrong is ${wrong.sample}`);
  const shown = openedOutput(opened.outputs, wrong.sample);
  demand(
    same(ruling.rightOutput, wrong.right) && same(ruling.openedOutput, shown),
    `it misquotes sample ${wrong.sample}, which was opened as ${hex(shown)} and should be ${hex(wrong.right)}`,
  );
}

function counts(court: Court, trial: Trial, { wrong, scope, sample, keeper }: Ruling): boolean {
  if (trial.isFalse) return false;
  if (wrong || scope === Scope.SAMPLE) {
    const dispute = trial.dispute(sample);
    return !dispute.ruledRight && !dispute.words.has(keeper) && (wrong || trial.waits(dispute));
  }
  if (trial.waiting.some((dispute) => dispute.everWrong)) return false;
  return scope === Scope.SPOT ? !trial.cleanSpot : !trial.cleanAll && court.rerunDue(trial);
}

function hear(court: Court, trial: Trial, dispute: Dispute, { keeper, wrong }: Ruling): void {
  const { words } = dispute;
  const keepers = court.books.roster.keepers.length;
  words.set(keeper, wrong);
  dispute.everWrong ||= wrong;
  const agreeing = [...words.values()].filter((word) => word === wrong).length;
  if (agreeing < Math.min(2, keepers)) {
    if (words.size === keepers) words.delete(at([...words.keys()], 0));
    return;
  }
  if (wrong) {
    trial.isFalse = true;
    return;
  }
  dispute.ruledRight = true;
  for (const accuser of dispute.accusers) court.convict(accuser, trial);
}
