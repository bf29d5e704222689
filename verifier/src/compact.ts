// The compact layout: its salted tree, and the check of an opening against it.
import { H, same, sha256, u64 } from "./frame.js";
import { SHORT_BYTES, shownOutputs, type Opened } from "./puzzle.js";

export const LEAF_UNITS = 8;
const NODE_BYTES = 16;
const CONTENT_BYTES = 32;
const POSITION_BYTES = 6;

export function saltOf(network: Uint8Array, epoch: bigint, host: Uint8Array): Uint8Array {
  return H("salt", network, epoch, host).subarray(0, NODE_BYTES);
}

/** A node of the tree. Content that is too short is filled up with zeros. */
export function nodeOf(salt: Uint8Array, height: number, position: number, content: Uint8Array[]): Uint8Array {
  const place = [Uint8Array.of(height), u64(position).subarray(-POSITION_BYTES)];
  return sha256(salt, ...place, Buffer.concat(content, CONTENT_BYTES)).subarray(0, NODE_BYTES);
}

export function compactRoot(score: bigint | number, top: Uint8Array): Uint8Array {
  return H("compact-root", score, top);
}

/** Whether the outputs and the proof lead to the root. It does not re-run any work. */
export function provesCompactRoot(salt: Uint8Array, opened: Opened): boolean {
  let known = shownOutputs(opened, SHORT_BYTES);
  if (!known) return false;
  let read = 0;
  const take = (bytes: number) => opened.proof.subarray(read, (read += bytes));

  // Each pass makes the known nodes of one level from the `width` items below it, which at first are the units.
  let width = Number(opened.score);
  for (let height = 0; height === 0 || width > 1; height++) {
    const [children, childBytes] = height === 0 ? [LEAF_UNITS, SHORT_BYTES] : [2, NODE_BYTES];
    const below: Map<number, Uint8Array> = known;
    const positions = [...new Set([...below.keys()].map((i) => Math.floor(i / children)))].sort((a, b) => a - b);
    known = new Map();
    for (const position of positions) {
      const first = position * children;
      const length = Math.min(children, width - first);
      const content = Array.from({ length }, (_, i) => below.get(first + i) ?? take(childBytes));
      known.set(position, nodeOf(salt, height, position, content));
    }
    width = Math.ceil(width / children);
  }
  const top = known.get(0);
  return top !== undefined && read === opened.proof.length && same(compactRoot(opened.score, top), opened.root);
}
