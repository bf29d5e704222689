// Keepers' rulings, and their disputes.
import { Scope, type Ruling } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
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
    trial.disputes.has(sample)
      ? hear(trial, sample, ruling.keeper, false, keepers)
      : cover(books, trial, sample, ruling.keeper),
  );
  if (ruling.wrong && !trial.ruledRight.has(ruling.sample)) {
    trial.coveredByKeepers.delete(ruling.sample);
    changes.push(hear(trial, ruling.sample, ruling.keeper, true, keepers));
  }
  if (ruling.givesUp && books.rules >= 4 && deadlines.passed.abandonment)
    changes.push(giveUp(books, trial, ruling.keeper));
  if (!changes.includes(true)) return;
  trial.rulings.push(ruling);
  court.changed.add(trial);
}

/** Takes a keeper's word that an undisputed sample is right. Returns whether that changes anything. */
function cover({ rules, roster }: Books, trial: Trial, sample: number, keeper: bigint): boolean {
  if (trial.coveredByKeepers.has(sample)) return false;
  const isOwn = rules < 5 || at(roster.keepers, (trial.index + sample) % roster.keepers.length).id === keeper;
  const earlier = trial.awaitingSecondWord.get(sample);
  if (isOwn || (earlier !== undefined && earlier !== keeper)) trial.coveredByKeepers.add(sample);
  else trial.awaitingSecondWord.set(sample, keeper);
  return isOwn || earlier !== keeper;
}

/** Takes a keeper's word that it cannot decide a claim. Returns whether that changes anything. */
function giveUp({ rules, roster }: Books, trial: Trial, keeper: bigint): boolean {
  const earlier = trial.rulings.filter(({ givesUp }) => givesUp).map((ruling) => ruling.keeper);
  trial.givenUp = rules < 5 || new Set([...earlier, keeper]).size >= Math.min(AGREEMENT, roster.keepers.length);
  return trial.givenUp || !earlier.includes(keeper);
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
