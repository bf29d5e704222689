// Briefs and re-runs under rules 1 and 2, which compare whole outputs.
import { H, HASH_BYTES, at, same, u32, u64 } from "../frame.js";
import { OUTPUT_BYTES, SAMPLES, picksOf, unitOutput, type Opened, type Puzzle } from "../puzzle.js";

/** The brief hash of a claim that is not opened, or does not exist. */
export const NO_BRIEF = new Uint8Array(HASH_BYTES);

/** The output that an opening shows for one sample. */
export function openedOutput(outputs: Uint8Array, sample: number): Uint8Array {
  return outputs.subarray(sample * OUTPUT_BYTES, (sample + 1) * OUTPUT_BYTES);
}

/** Re-runs the samples from `from` up to `to`, and returns the first wrong one with its right output. */
export function firstWrong(
  puzzle: Puzzle,
  job: Uint8Array,
  opened: Opened,
  from: number,
  to: number,
): { sample: number; right: Uint8Array } | undefined {
  const picks = picksOf(opened.sealId, opened.host, opened.score);
  for (let sample = from; sample < to; sample++) {
    const right = unitOutput(puzzle, job, at(picks, sample));
    if (!same(right, openedOutput(opened.outputs, sample))) return { sample, right };
  }
  return undefined;
}

export function briefOf(claim: number, host: Uint8Array, score: bigint, outputs: Uint8Array): Uint8Array {
  const firstBytes = Uint8Array.from({ length: SAMPLES }, (_, s) => at(outputs, s * OUTPUT_BYTES));
  return Buffer.concat([u32(claim), host, u64(score), H("outputs", outputs), firstBytes]);
}

export function hashBrief(brief: Uint8Array): Uint8Array {
  return H("brief", brief);
}

/** What rules 1 keep of a brief's hash. */
export function checkOf(briefHash: Uint8Array): number {
  return Buffer.from(briefHash).readUInt32BE(0);
}
