// Writes vectors/puzzle.json. It shares no code with the Go package, so the
// Go test of that file compares two implementations:
//   npm install && node puzzle.js > ../../vectors/puzzle.json
import { createCipheriv } from "node:crypto";
import { argon2id } from "@noble/hashes/argon2.js";
import { H, cat, flip, int, print, sha256 } from "./canon.js";

function unit(kind, cost, job, i) {
  if (kind === "argon2id") return argon2id(int(i, 8), job, { t: 1, p: 1, m: Math.max(cost, 8), dkLen: 16 });
  let link = cat(job, int(i, 8));
  for (let step = 0; step < cost; step++) link = sha256(link);
  return link.subarray(0, 16);
}

function pick(seal, host, score) {
  const stream = createCipheriv("aes-256-ctr", H("picks", seal, host, score), Buffer.alloc(16)).update(Buffer.alloc(1024));
  return Array.from({ length: 128 }, (_, s) => Number((stream.readBigUInt64BE(8 * s) * BigInt(score)) >> 64n));
}

function split(lo, hi) {
  let size = 1;
  while (2 * size < hi - lo) size *= 2;
  return lo + size;
}

function node(all, lo, hi) {
  if (hi - lo <= 2) return sha256([0], ...all.slice(lo, hi)).subarray(0, 24);
  const mid = split(lo, hi);
  return sha256([1], node(all, lo, mid), node(all, mid, hi)).subarray(0, 24);
}

function prove(all, picks, lo, hi) {
  if (!picks.some((p) => lo <= p && p < hi)) return node(all, lo, hi);
  if (hi - lo <= 2) return cat(...all.slice(lo, hi).filter((_, i) => !picks.includes(lo + i)));
  const mid = split(lo, hi);
  return cat(prove(all, picks, lo, mid), prove(all, picks, mid, hi));
}

const [network, challenge, host, seal] = ["network", "challenge", "host", "seal"].map((s) => sha256(s));
const epoch = 7;
const job = H("job", network, epoch, challenge, host);

// opening opens `score` units of the chain at cost 1, of which only `done` are real.
function opening(name, score, done = score) {
  const right = (i) => unit("sha256-chain", 1, job, i);
  const all = Array.from({ length: score }, (_, i) => (i < done ? right(i) : Buffer.alloc(16)));
  const picks = pick(seal, host, score);
  return {
    name, score, valid: true,
    first_wrong: picks.findIndex((p) => p >= done),
    root: H("root", score, node(all, 0, score)),
    outputs: cat(...picks.map((p) => all[p])),
    proof: prove(all, picks, 0, score),
  };
}

const base = opening("odd score", 301);
const one = opening("one unit", 1);
const invalid = (name, from, change) => ({ ...from, name, valid: false, first_wrong: undefined, ...change });

print({
  network, epoch, challenge, host, seal_id: seal, job,
  units: [
    ...[[1, 0], [2, 1], [4, 2 ** 32], [65536, 2 ** 40 - 1]].map((c) => ["sha256-chain", ...c]),
    ...[[1, 0], [8, 0], [67, 1], [1024, 2 ** 40 - 1]].map((c) => ["argon2id", ...c]),
  ].map(([kind, cost, i]) => ({ kind, cost, unit: i, output: unit(kind, cost, job, i) })),
  picks: [1, 301, 2 ** 40].map((score) => ({ score, picks: pick(seal, host, score) })),
  openings: [
    one, base, opening("power of two", 1024), opening("last tenth is padding", 300, 270),
    invalid("changed output", base, { outputs: flip(base.outputs, 0) }),
    invalid("copies of one unit differ", one, { outputs: flip(one.outputs, 2047) }),
    invalid("changed proof", base, { proof: flip(base.proof, 0) }),
    invalid("short proof", base, { proof: base.proof.subarray(0, -1) }),
    invalid("long proof", one, { proof: cat([0]) }),
    invalid("127 outputs", one, { outputs: one.outputs.subarray(16) }),
    invalid("raised score", base, { score: 302 }),
    invalid("zero score", one, { score: 0 }),
  ],
});
