// Units of work, the samples of a claim, and their outputs in an opening.
import { createCipheriv } from "node:crypto";
import { argon2id } from "@noble/hashes/argon2.js";
import { EMPTY, H, at, below, hex, same, sha256, u64 } from "./frame.js";
import { runUnit } from "./wasm/module.js";

export const SAMPLES = 128;
export const MAX_SCORE = 2n ** 40n;
export const OUTPUT_BYTES = 16;
export const SHORT_BYTES = 4;
const MAX_ARGON_KIB = 262_144;
const MAX_MODULE_BYTES = 1 << 20;

export interface Puzzle {
  puzzle: string;
  cost: number;
  /** The module that `puzzle` names. It is empty or absent if the puzzle is built in. */
  module?: Uint8Array;
}

/** The parts of an opening that its proof covers. */
export interface Opened {
  sealId: Uint8Array;
  host: Uint8Array;
  score: bigint;
  root: Uint8Array;
  outputs: Uint8Array;
  proof: Uint8Array;
}

export function isPuzzle({ puzzle, cost }: Puzzle): boolean {
  return (
    cost >= 1 && (puzzle === "sha256-chain" || (puzzle === "argon2id" && cost <= MAX_ARGON_KIB) || namesModule(puzzle))
  );
}

export function namesModule(puzzle: string): boolean {
  return /^wasm:[0-9a-f]{64}$/.test(puzzle);
}

/** Whether some bytes are the module of a puzzle. One that is built in has none. */
export function isModuleOf(puzzle: string, module: Uint8Array): boolean {
  if (module.length === 0) return !namesModule(puzzle);
  return module.length <= MAX_MODULE_BYTES && puzzle === `wasm:${hex(sha256(module))}`;
}

/** Whether an output is that of a unit on which a module failed. */
export function hasFailed({ puzzle }: Puzzle, output: Uint8Array): boolean {
  return namesModule(puzzle) && output.subarray(0, SHORT_BYTES).every((byte) => byte === 0);
}

export function jobOf(network: Uint8Array, epoch: bigint, challenge: Uint8Array, host: Uint8Array): Uint8Array {
  return H("job", network, epoch, challenge, host);
}

/** The right output of one unit. */
export function unitOutput({ puzzle, cost, module = EMPTY }: Puzzle, job: Uint8Array, unit: number): Uint8Array {
  if (namesModule(puzzle)) return runUnit(module, job, unit, cost).output;
  if (puzzle === "argon2id") {
    return argon2id(u64(unit), job, { t: 1, p: 1, m: Math.max(cost, 8), dkLen: OUTPUT_BYTES });
  }
  let x = sha256(job, u64(unit));
  for (let step = 1; step < cost; step++) x = sha256(x);
  return x.subarray(0, OUTPUT_BYTES);
}

/** The unit behind each sample. Units are below 2^40, so a number holds them exactly. */
export function picksOf(sealId: Uint8Array, host: Uint8Array, score: bigint): number[] {
  const cipher = createCipheriv("aes-256-ctr", H("picks", sealId, host, score), Buffer.alloc(16));
  const stream = cipher.update(Buffer.alloc(8 * SAMPLES));
  return Array.from({ length: SAMPLES }, (_, s) => Number(below(stream.readBigUInt64BE(8 * s), score)));
}

/** One sample's short output, from the outputs of either layout. */
export function shortOutput(outputs: Uint8Array, sample: number): Uint8Array {
  const start = (sample * outputs.length) / SAMPLES;
  return outputs.subarray(start, start + SHORT_BYTES);
}

/** Returns a function that computes the right short output of one of a claim's samples. */
export function shortRunner(puzzle: Puzzle, job: Uint8Array, claim: Pick<Opened, "sealId" | "host" | "score">) {
  const picks = picksOf(claim.sealId, claim.host, claim.score);
  return (sample: number) => unitOutput(puzzle, job, at(picks, sample)).subarray(0, SHORT_BYTES);
}

/** The opened output of each picked unit, unless the outputs have another size or samples of one unit differ. */
export function shownOutputs(opened: Opened, outputBytes: number): Map<number, Uint8Array> | undefined {
  const { sealId, host, score, outputs } = opened;
  if (score < 1n || score > MAX_SCORE || outputs.length !== SAMPLES * outputBytes) return undefined;
  const shown = new Map<number, Uint8Array>();
  for (const [sample, unit] of picksOf(sealId, host, score).entries()) {
    const output = outputs.subarray(sample * outputBytes, (sample + 1) * outputBytes);
    if (!same(shown.get(unit) ?? output, output)) return undefined;
    shown.set(unit, output);
  }
  return shown;
}
