// The tree over a host's outputs. It grows with the work, so a post or an opening takes little time at any score.
import { LEAF_UNITS, compactRoot, nodeOf } from "../verifier/src/compact.js";
import { SHORT_BYTES } from "../verifier/src/puzzle.js";

const CHUNK_ITEMS = 4096;

/** Items of one size, packed, since an object for each would take many times their memory. */
class Row {
  private readonly chunks: Uint8Array[] = [];
  length = 0;

  constructor(private readonly itemBytes: number) {}

  push(item: Uint8Array): void {
    if (this.length % CHUNK_ITEMS === 0) this.chunks.push(new Uint8Array(CHUNK_ITEMS * this.itemBytes));
    this.at(this.length).set(item);
    this.length++;
  }

  at(index: number): Uint8Array {
    const chunk = this.chunks[Math.floor(index / CHUNK_ITEMS)];
    if (!chunk) throw new RangeError(`there is no item ${index}`);
    const start = (index % CHUNK_ITEMS) * this.itemBytes;
    return chunk.subarray(start, start + this.itemBytes);
  }
}

// The units are row 0. Each row's items are hashed in groups to make the next.
const groupSize = (row: number) => (row === 0 ? LEAF_UNITS : 2);
const unitsUnder = (row: number) => (row === 0 ? 1 : LEAF_UNITS * 2 ** (row - 1));
const widthOf = (row: number, score: number) => Math.ceil(score / unitsUnder(row));

function topRow(score: number): number {
  let row = 1;
  while (widthOf(row, score) > 1) row++;
  return row;
}

/** The positions of one group's items in a row. */
function membersOf(row: number, group: number, score: number): number[] {
  const first = group * groupSize(row);
  const length = Math.min(groupSize(row), widthOf(row, score) - first);
  return Array.from({ length }, (_, i) => first + i);
}

export class Tree {
  /** The items whose units are all done, which no further work changes. */
  private readonly rows: Row[] = [];

  constructor(private readonly salt: Uint8Array) {}

  get units(): number {
    return this.rows[0]?.length ?? 0;
  }

  add(output: Uint8Array): void {
    this.store(0, output.subarray(0, SHORT_BYTES));
    for (let row = 1; this.units % unitsUnder(row) === 0; row++) {
      this.store(row, this.hash(row, widthOf(row, this.units) - 1, this.units));
    }
  }

  /** The root of a claim to the first units. */
  root(score: number): Uint8Array {
    return compactRoot(score, this.item(topRow(score), 0, score));
  }

  open(score: number, picks: number[]): { outputs: Uint8Array; proof: Uint8Array } {
    const proof: Uint8Array[] = [];
    let known = new Set([...picks].sort((a, b) => a - b));
    for (let row = 0; row < topRow(score); row++) {
      const groups = new Set([...known].map((position) => Math.floor(position / groupSize(row))));
      for (const position of [...groups].flatMap((group) => membersOf(row, group, score))) {
        if (!known.has(position)) proof.push(this.item(row, position, score));
      }
      known = groups;
    }
    return { outputs: Buffer.concat(picks.map((unit) => this.item(0, unit, score))), proof: Buffer.concat(proof) };
  }

  private store(row: number, item: Uint8Array): void {
    this.rows[row] ??= new Row(item.length);
    this.rows[row].push(item);
  }

  /** An item of the tree for a score. Only one at its right edge has to be hashed. */
  private item(row: number, position: number, score: number): Uint8Array {
    const stored = this.rows[row];
    const isWhole = (position + 1) * unitsUnder(row) <= score;
    return stored && isWhole ? stored.at(position) : this.hash(row, position, score);
  }

  private hash(row: number, position: number, score: number): Uint8Array {
    const content = membersOf(row - 1, position, score).map((below) => this.item(row - 1, below, score));
    return nodeOf(this.salt, row - 1, position, content);
  }
}
