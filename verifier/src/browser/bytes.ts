// What ../bytes.ts gives, without Node.
import { sha256 as hash } from "@noble/hashes/sha2.js";
import { bytesToHex, concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export const [hex, utf8] = [bytesToHex, utf8ToBytes];

export const concat = (parts: readonly Uint8Array[]) => concatBytes(...parts);

export const sha256 = (...parts: Uint8Array[]) => hash(concat(parts));

export function compare(a: Uint8Array, b: Uint8Array): number {
  const [x, y] = [hex(a), hex(b)];
  return Number(x > y) - Number(x < y);
}

export function u64(n: bigint | number): Uint8Array {
  const bytes = new Uint8Array(8);
  new DataView(bytes.buffer).setBigUint64(0, BigInt(n));
  return bytes;
}
