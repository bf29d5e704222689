// Keepers' rulings: each is re-run, and then counted.
import { Scope, type Ruling } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { demand } from "./errors.js";
import { at, same } from "./frame.js";
import { SAMPLES, jobOf, shortOutput, shortRunner } from "./puzzle.js";
import { SAMPLES_BYTES, decodeSamples } from "./samples.js";
import type { Sealed } from "./sealed.js";
import type { Trial } from "./trial.js";

/** How many keepers must agree to end a dispute, if the roster has that many. */
const AGREEMENT = 2;

/** Checks the form of a ruling. */
export function checkRuling({ clean, wrong, sample, scope, rightOutput, openedOutput }: Ruling): void {
  demand(clean.length === SAMPLES_BYTES, `its set of clean samples has ${clean.length} bytes`);
  demand(wrong ? sample < SAMPLES : sample === 0, `it names sample ${sample}`);
  const old = scope !== Scope.UNSPECIFIED || rightOutput.length + openedOutput.length > 0;
  demand(!old, "it has a field of an older version");
}

/** Takes a ruling of this epoch. One that its re-run shows false is a discrepancy, whether or not it would count. */
export function applyRuling(court: Court, ruling: Ruling): void {
  const { books } = court.sealed;
  const trial = court.trials[ruling.claim];
  demand(trial, "there is no such claim");
  rerun(court.sealed, trial, ruling);
  if (!books.isKeeper(ruling.keeper) || trial.accepted || trial.isFalse) return;

  const keepers = books.roster.keepers.length;
  const changes = decodeSamples(ruling.clean).map((sample) =>
    trial.disputes.has(sample) ? hear(trial, sample, ruling.keeper, false, keepers) : cover(trial, sample),
  );
  if (ruling.wrong && !trial.ruledRight.has(ruling.sample)) {
    trial.coveredByKeepers.delete(ruling.sample);
    changes.push(hear(trial, ruling.sample, ruling.keeper, true, keepers));
  }
  if (!changes.includes(true)) return;
  trial.rulings.push(ruling);
  court.changed.add(trial);
}

function rerun({ books, seal }: Sealed, { opened }: Trial, { clean, wrong, sample }: Ruling): void {
  demand(opened, "the claim is not opened");
  const run = shortRunner(books.params, jobOf(books.networkId, books.epoch, seal.challenge, opened.host), opened);
  const isRight = (s: number) => same(run(s), shortOutput(opened.outputs, s));
  for (const s of decodeSamples(clean)) demand(isRight(s), `it is clean, but sample ${s} is wrong`);
  demand(!wrong || !isRight(sample), `it calls sample ${sample} wrong, but the re-run is clean`);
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
