// The outputs of a claim, right or wrong, with their tree in either layout.
import { LEAF_UNITS, compactRoot, nodeOf } from "../../src/compact.js";
import { EMPTY, H, at, sha256 } from "../../src/frame.js";
import { SHORT_BYTES } from "../../src/puzzle.js";
import { middle } from "../../src/wide.js";

export interface Work {
  root: Uint8Array;
  open(picks: number[]): { outputs: Uint8Array; proof: Uint8Array };
}

export function compactWork(salt: Uint8Array, outputs: Uint8Array[]): Work {
  // The units are the first row. Each row's items are hashed in groups to make the next.
  const rows = [outputs.map((output) => output.subarray(0, SHORT_BYTES))];
  const groupSize = (row: number) => (row === 0 ? LEAF_UNITS : 2);
  for (let row = 0; row === 0 || at(rows, row).length > 1; row++) {
    const [items, size] = [at(rows, row), groupSize(row)];
    const length = Math.ceil(items.length / size);
    rows.push(Array.from({ length }, (_, i) => nodeOf(salt, row, i, items.slice(i * size, (i + 1) * size))));
  }
  return {
    root: compactRoot(outputs.length, at(at(rows, rows.length - 1), 0)),
    open(picks) {
      let known = new Set(picks);
      const proof = rows.flatMap((items, row) => {
        const [own, groupOf] = [known, (i: number) => Math.floor(i / groupSize(row))];
        known = new Set([...own].map(groupOf));
        return items.filter((_, i) => !own.has(i) && known.has(groupOf(i)));
      });
      return { outputs: Buffer.concat(picks.map((unit) => at(at(rows, 0), unit))), proof: Buffer.concat(proof) };
    },
  };
}

export function wideWork(outputs: Uint8Array[]): Work {
  const node = (lo: number, hi: number): Uint8Array => {
    if (hi - lo <= 2) return sha256(Uint8Array.of(0), ...outputs.slice(lo, hi)).subarray(0, 24);
    return sha256(Uint8Array.of(1), node(lo, middle(lo, hi)), node(middle(lo, hi), hi)).subarray(0, 24);
  };
  const prove = (picks: number[], lo: number, hi: number): Uint8Array => {
    if (!picks.some((unit) => lo <= unit && unit < hi)) return node(lo, hi);
    if (hi - lo <= 2) return outputs.slice(lo, hi).find((_, i) => !picks.includes(lo + i)) ?? EMPTY;
    return Buffer.concat([prove(picks, lo, middle(lo, hi)), prove(picks, middle(lo, hi), hi)]);
  };
  return {
    root: H("root", outputs.length, node(0, outputs.length)),
    open: (picks) => ({
      outputs: Buffer.concat(picks.map((unit) => at(outputs, unit))),
      proof: prove(picks, 0, outputs.length),
    }),
  };
}
