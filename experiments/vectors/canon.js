// Framed hashing, as docs/protocol.md states it.
import { createHash } from "node:crypto";

export const cat = (...parts) => Buffer.concat(parts.map((p) => Buffer.from(p)));
export const hex = (bytes) => Buffer.from(bytes).toString("hex");
export const sha256 = (...parts) => createHash("sha256").update(cat(...parts)).digest();
export const int = (n, size) => Buffer.from(BigInt(n).toString(16).padStart(2 * size, "0"), "hex");

// H hashes a tag and fields. Numbers are integers; all else is bytes.
export function H(tag, ...fields) {
  const frame = (f) =>
    ["number", "bigint"].includes(typeof f) ? int(f, 8) : cat(int(Buffer.from(f).length, 4), f);
  return sha256(...["assay/1/" + tag, ...fields].map(frame));
}

export function flip(bytes, at) {
  const copy = Buffer.from(bytes);
  copy[at] ^= 1;
  return copy;
}

// print writes a value as JSON, with bytes in hex and lists of numbers on one line.
export function print(value) {
  const json = JSON.stringify(value, function (key, v) {
    return this[key] instanceof Uint8Array ? hex(this[key]) : v;
  }, 2);
  console.log(json.replace(/\[[\d\s,]+\]/g, (list) => list.replace(/\s/g, "")));
}
