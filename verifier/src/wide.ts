// The wide layout, in which claims were made under rules 1 and 2.
import { H, same, sha256 } from "./frame.js";
import { OUTPUT_BYTES, shownOutputs, type Opened } from "./puzzle.js";

const NODE_BYTES = 24;
const LEAF = Uint8Array.of(0);
const BRANCH = Uint8Array.of(1);

/** Where the tree splits a range of over two units. */
export function middle(lo: number, hi: number): number {
  let half = 2;
  while (2 * half < hi - lo) half *= 2;
  return lo + half;
}

/** Whether the outputs and the proof lead to the root. It does not re-run any work. */
export function provesWideRoot(opened: Opened): boolean {
  const { score, root, proof } = opened;
  const shown = shownOutputs(opened, OUTPUT_BYTES);
  if (!shown) return false;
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
