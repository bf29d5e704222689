// The framed hash, and the byte and integer helpers that every other part needs.
import { compare, concat, hex, sha256, u64, utf8 } from "./bytes.js";

export { compare, concat, hex, sha256, u64 };

/** A byte, text or integer field of a framed hash. */
export type Field = Uint8Array | string | bigint | number;

export const EMPTY: Uint8Array = new Uint8Array();
export const HASH_BYTES = 32;
export const MAX_INT64 = 2n ** 63n - 1n;
export const MAX_UINT64 = 2n ** 64n - 1n;

export const u32 = (n: number) => u64(n).subarray(4);

function encode(field: Field): Uint8Array[] {
  if (typeof field === "bigint" || typeof field === "number") return [u64(field)];
  const bytes = typeof field === "string" ? utf8(field) : field;
  return [u32(bytes.length), bytes];
}

/** The protocol's `H`. An array stands for its fields in a row, so that long lists need no spread. */
export function H(tag: string, ...fields: (Field | Field[])[]): Buffer {
  return sha256(concat([`assay/1/${tag}`, ...fields.flat()].flatMap(encode)));
}

/** The protocol's `[list]`: the count, then each item's fields. */
export function list<T>(items: readonly T[], fields: (item: T) => Field | Field[]): Field[] {
  return [items.length, ...items.flatMap(fields)];
}

/** The protocol's `{braces}`: the fields, or none if each is empty or 0. */
export function optional(...fields: Field[]): Field[] {
  return fields.some((field) => (field instanceof Uint8Array ? field.length : field)) ? fields : [];
}

export function same(a: Uint8Array, b: Uint8Array): boolean {
  return compare(a, b) === 0;
}

/** Scales a 64-bit word to the range from 0 to n-1. */
export function below(word: bigint, n: bigint): bigint {
  return (word * n) >> 64n;
}

export function least(a: bigint, b: bigint): bigint {
  return a < b ? a : b;
}

export function greatest(a: bigint, b: bigint): bigint {
  return a > b ? a : b;
}

/** Reads an index that the caller knows to be in range. */
export function at<T>(items: ArrayLike<T>, index: number): T {
  const item = items[index];
  if (item === undefined) throw new RangeError(`no item ${index} among ${items.length}`);
  return item;
}

export function sum<T>(items: readonly T[], part: (item: T) => bigint): bigint {
  return items.reduce((total, item) => total + part(item), 0n);
}

/** Whether byte strings stand in strictly rising order. */
export function isRising(items: readonly Uint8Array[]): boolean {
  return items.every((item, i) => i === 0 || compare(at(items, i - 1), item) < 0);
}
