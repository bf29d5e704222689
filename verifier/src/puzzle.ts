// Units of work, the samples of a claim, and the check of its opening.
import { createCipheriv } from "node:crypto";
import { argon2id } from "@noble/hashes/argon2.js";
import { H, at, below, same, sha256, u32, u64 } from "./frame.js";

export const SAMPLES = 128;
export const SPOT_SAMPLES = 8;
export const MAX_SCORE = 2n ** 40n;
const OUTPUT_BYTES = 16;
const NODE_BYTES = 24;
const MAX_ARGON_KIB = 262_144;
const LEAF = Uint8Array.of(0);
const BRANCH = Uint8Array.of(1);

export interface Puzzle {
  puzzle: string;
  cost: number;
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
  return cost >= 1 && (puzzle === "sha256-chain" || (puzzle === "argon2id" && cost <= MAX_ARGON_KIB));
}

export function jobOf(network: Uint8Array, epoch: bigint, challenge: Uint8Array, host: Uint8Array): Uint8Array {
  return H("job", network, epoch, challenge, host);
}

/** The right output of one unit. */
export function unitOutput({ puzzle, cost }: Puzzle, job: Uint8Array, unit: number): Uint8Array {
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

/** The output that an opening shows for one sample. */
export function openedOutput(outputs: Uint8Array, sample: number): Uint8Array {
  return outputs.subarray(sample * OUTPUT_BYTES, (sample + 1) * OUTPUT_BYTES);
}

/** Where the tree splits a range of over two units. */
export function middle(lo: number, hi: number): number {
  let half = 2;
  while (2 * half < hi - lo) half *= 2;
  return lo + half;
}

/** Whether the outputs and the proof lead to the root. It does not re-run any work. */
export function provesRoot({ sealId, host, score, root, outputs, proof }: Opened): boolean {
  if (score < 1n || score > MAX_SCORE || outputs.length !== SAMPLES * OUTPUT_BYTES) return false;
  const picks = picksOf(sealId, host, score);
  const shown = new Map<number, Uint8Array>();
  for (const [sample, unit] of picks.entries()) {
    const output = openedOutput(outputs, sample);
    if (!same(shown.get(unit) ?? output, output)) return false;
    shown.set(unit, output);
  }

  let read = 0;
  const take = (bytes: number) => proof.subarray(read, (read += bytes));
  const output = (unit: number) => shown.get(unit) ?? take(OUTPUT_BYTES);
  const node = (lo: number, hi: number, picked: number[]): Uint8Array => {
    if (picked.length === 0) return take(NODE_BYTES);
    if (hi - lo === 1) return sha256(LEAF, output(lo)).subarray(0, NODE_BYTES);
    if (hi - lo === 2) return sha256(LEAF, output(lo), output(lo + 1)).subarray(0, NODE_BYTES);
    const mid = middle(lo, hi);
    const [left, right] = [picked.filter((unit) => unit < mid), picked.filter((unit) => unit >= mid)];
    return sha256(BRANCH, node(lo, mid, left), node(mid, hi, right)).subarray(0, NODE_BYTES);
  };
  const top = node(0, Number(score), [...shown.keys()]);
  return read === proof.length && same(H("root", score, top), root);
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

/** Whether an opening's outputs and proof were left out of the export. */
export function isPruned({ outputs, proof }: Opened): boolean {
  return outputs.length === 0 && proof.length === 0;
}
