// Keepers' rulings, and their disputes.
import { Scope, type Ruling } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { demand } from "./errors.js";
import { at } from "./frame.js";
import { SAMPLES } from "./puzzle.js";
import { SAMPLES_BYTES, decodeSamples } from "./samples.js";
import type { Trial } from "./trial.js";

/** How many keepers must agree to end a dispute, if the roster has that many. */
const AGREEMENT = 2;

/** Checks the form of a ruling. */
export function checkRuling({ clean, sample, scope, rightOutput, openedOutput, wrong, givesUp }: Ruling): void {
  demand(clean.length === SAMPLES_BYTES, `its set of clean samples has ${clean.length} bytes`);
  demand(sample < SAMPLES, `it names sample ${sample}`);
  const old = scope !== Scope.UNSPECIFIED || rightOutput.length + openedOutput.length > 0;
  demand(!old, "it has a field of an older version");
  demand(!givesUp || (!wrong && decodeSamples(clean).length === 0), "it gives up, but names a sample");
}

/** Counts a ruling on an opened claim, if it changes anything. */
export function applyRuling(court: Court, trial: Trial, ruling: Ruling): void {
  const { books, deadlines } = court.sealed;
  if (!books.isKeeper(ruling.keeper) || trial.accepted || trial.spoilt || trial.isFalse || trial.givenUp) return;

  const keepers = books.roster.keepers.length;
  const changes = decodeSamples(ruling.clean).map((sample) =>
    trial.disputes.has(sample) ? hear(trial, sample, ruling.keeper, false, keepers) : cover(trial, sample),
  );
  if (ruling.wrong && !trial.ruledRight.has(ruling.sample)) {
    trial.coveredByKeepers.delete(ruling.sample);
    changes.push(hear(trial, ruling.sample, ruling.keeper, true, keepers));
  }
  trial.givenUp = ruling.givesUp && books.rules >= 4 && deadlines.passed.abandonment;
  if (!changes.includes(true) && !trial.givenUp) return;
  trial.rulings.push(ruling);
  court.changed.add(trial);
}

/** Has keepers cover a sample, and returns whether that is new. */
function cover({ coveredByKeepers }: Trial, sample: number): boolean {
  const isNew = !coveredByKeepers.has(sample);
  coveredByKeepers.add(sample);
  return isNew;
}

/** Takes a keeper's word in a sample's dispute, which it opens if need be. Returns whether the word is new. */
function hear(trial: Trial, sample: number, keeper: bigint, wrong: boolean, keepers: number): boolean {
  const words = trial.disputes.get(sample) ?? new Map<bigint, boolean>();
  if (words.has(keeper)) return false;
  words.set(keeper, wrong);
  trial.disputes.set(sample, words);
  const agreeing = [...words.values()].filter((word) => word === wrong).length;
  if (agreeing < Math.min(AGREEMENT, keepers)) {
    if (words.size === keepers) words.delete(at([...words.keys()], 0));
  } else if (wrong) {
    trial.isFalse = true;
    trial.wrongSample = sample;
  } else {
    trial.disputes.delete(sample);
    trial.ruledRight.add(sample);
    trial.coveredByKeepers.add(sample);
  }
  return true;
}
