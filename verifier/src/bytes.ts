// What the hashes need of Node. The package for browsers has browser/bytes.ts in this file's place.
import { hash } from "node:crypto";

export const concat = (parts: readonly Uint8Array[]) => Buffer.concat(parts);

export const utf8 = (text: string) => Buffer.from(text);

export const compare = (a: Uint8Array, b: Uint8Array): number => Buffer.compare(a, b);

export function sha256(...parts: Uint8Array[]): Buffer {
  return hash("sha256", Buffer.concat(parts), "buffer");
}

/** 8 big-endian bytes, in two's complement. */
export function u64(n: bigint | number): Buffer {
  const bytes = Buffer.allocUnsafe(8);
  bytes.writeBigUInt64BE(BigInt.asUintN(64, BigInt(n)));
  return bytes;
}

/** Lower-case hex, which sorts as the bytes do and so serves as a map key. */
export function hex(bytes: Uint8Array): string {
  return Buffer.from(bytes).toString("hex");
}
