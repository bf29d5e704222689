// The weight table, and the draw of committees from it.
import { createCipheriv, type Cipher } from "node:crypto";
import { demand } from "./errors.js";
import { H, MAX_INT64, at, below, list, optional, same } from "./frame.js";

export const FIRST_SLOTS = 128;

export interface Row {
  class: string;
  key: Uint8Array;
  offset: bigint;
  weight: bigint;
}

export function quorum(slots: number): number {
  return Math.floor((2 * slots) / 3) + 1;
}

/** Rows of key and weight, laid end to end in order of class and key. */
export class Table {
  readonly rows: Row[] = [];
  readonly total: bigint = 0n;
  readonly hash: Uint8Array;

  constructor(weights: readonly { key: Uint8Array; weight: bigint; class?: string }[]) {
    const sorted = weights.map((row) => ({ class: "", ...row }));
    sorted.sort((a, b) => (a.class === b.class ? Buffer.compare(a.key, b.key) : a.class < b.class ? -1 : 1));
    for (const { key, weight, class: name } of sorted) {
      const last = this.rows.at(-1);
      demand(weight >= 1n && !(last && same(last.key, key)), "the weight table has a weight of 0 or a repeated key");
      this.rows.push({ class: name, key, offset: this.total, weight });
      this.total += weight;
    }
    demand(this.total <= MAX_INT64, `the weight table's total is ${this.total}`);
    const fields = list(this.rows, (row) => [row.key, row.weight]);
    this.hash = H("table", fields);
  }

  /** The table of one class. */
  stretch(name: string): Table {
    return new Table(this.rows.filter((row) => row.class === name));
  }

  /** The row whose seat holds a point of the weight line. */
  rowAt(point: bigint): number {
    let [lo, hi] = [0, this.rows.length];
    while (hi - lo > 1) {
      const mid = (lo + hi) >>> 1;
      if (at(this.rows, mid).offset <= point) lo = mid;
      else hi = mid;
    }
    return lo;
  }
}

/** One round's committees. It walks from slot to row only, never by the hosts' shortcut from seat to duties. */
export class Draw {
  private readonly cipher: Cipher;
  private readonly shifts: number[];
  private readonly turns: number[];

  constructor(
    private readonly table: Table,
    sealId: Uint8Array,
    round: number,
    private readonly claims: number,
    private readonly slots: number,
    firstClaim = 0,
  ) {
    demand(table.total > 0n, "there is no weight to draw from");
    this.cipher = createCipheriv(
      "aes-256-ecb",
      H("draw", sealId, round, claims, slots, table.total, optional(firstClaim)),
      null,
    );
    const stream = this.encrypt(0, [...Array(slots + 1).keys()]);
    const word = (i: number) => stream.readBigUInt64BE(8 * i);
    this.shifts = Array.from({ length: 2 * slots }, (_, i) => Number(below(word(i), BigInt(claims))));
    this.turns = Array.from({ length: claims }, (_, column) => {
      const x = BigInt.asUintN(64, (word(2 * slots) + BigInt(column)) * 0xbf58476d1ce4e5b9n);
      return Number(below(BigInt.asUintN(64, (x ^ (x >> 27n)) * 0x94d049bb133111ebn), BigInt(slots)));
    });
  }

  /** The row that holds each slot of a claim's committee. */
  committee(claim: number): Int32Array {
    return this.holders(claim, [...Array(this.slots).keys()]);
  }

  holder(claim: number, slot: number): number {
    return at(this.holders(claim, [slot]), 0);
  }

  private holders(claim: number, slots: number[]): Int32Array {
    const { total } = this.table;
    const strata = BigInt(this.claims) * BigInt(this.slots);
    const positions = slots.map((slot) => this.position(claim, slot));
    const blocks = this.encrypt(1, positions);
    return Int32Array.from(positions, (k, i) => {
      const jitter = below(blocks.readBigUInt64BE(16 * i), total);
      return this.table.rowAt((BigInt(k) * total + jitter) / strata);
    });
  }

  private position(claim: number, slot: number): number {
    const column = (claim + at(this.shifts, slot)) % this.claims;
    const line = (slot + at(this.turns, column)) % this.slots;
    return line * this.claims + ((column + at(this.shifts, this.slots + line)) % this.claims);
  }

  /** `E(a, b)` for each `b`, joined. */
  private encrypt(a: number, bs: readonly number[]): Buffer {
    const blocks = Buffer.alloc(16 * bs.length);
    bs.forEach((b, i) => {
      blocks.writeUInt8(a, 16 * i + 7);
      blocks.writeBigUInt64BE(BigInt(b), 16 * i + 8);
    });
    return this.cipher.update(blocks);
  }
}
