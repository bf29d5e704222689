// The two Ed25519 rules. Runtimes differ at the edges, so Node's own check never decides one alone.
import { createPublicKey, hash, verify } from "node:crypto";
import { ED25519_TORSION_SUBGROUP, ed25519 } from "@noble/curves/ed25519.js";
import { bytesToNumberLE } from "@noble/curves/utils.js";
import { same } from "./frame.js";

const { Point } = ed25519;
const POINT_BYTES = 32;
const SIGNATURE_BYTES = 64;
const SMALL_ORDER_YS = new Set(ED25519_TORSION_SUBGROUP.map((point) => yOf(Buffer.from(point, "hex"))));

/** Whether a signature is valid under the given version's rule. */
export function signedBy(version: number, key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (key.length !== POINT_BYTES || signature.length !== SIGNATURE_BYTES) return false;
  const r = signature.subarray(0, POINT_BYTES);
  const s = bytesToNumberLE(signature.subarray(POINT_BYTES));
  if (s >= Point.Fn.ORDER) return false;
  if (version === 1) {
    const a = decode(key);
    if (!a) return false;
    const k = Point.Fn.create(bytesToNumberLE(hash("sha512", Buffer.concat([r, key, message]), "buffer")));
    return same(Point.BASE.multiplyUnsafe(s).subtract(a.multiplyUnsafe(k)).toBytes(), r);
  }
  if (!hasUsableY(key) || !hasUsableY(r)) return false;
  // RFC 8032 allows Node two equations, and each implies the cofactored one. So its yes holds, but its no may not.
  return nodeAccepts(key, message, signature) || ed25519.verify(signature, message, key, { zip215: false });
}

/** Whether a key is the canonical encoding of a point that does not have small order. */
export function isUsableKey(key: Uint8Array): boolean {
  return hasUsableY(key) && decode(key) !== undefined;
}

function yOf(encoding: Uint8Array): bigint {
  return BigInt.asUintN(255, bytesToNumberLE(encoding));
}

// Only points of small order have x = 0, so this also refuses a sign bit that is not canonical.
function hasUsableY(encoding: Uint8Array): boolean {
  const y = yOf(encoding);
  return y < Point.Fp.ORDER && !SMALL_ORDER_YS.has(y);
}

/** The point of any encoding, canonical or not. */
function decode(encoding: Uint8Array): typeof Point.BASE | undefined {
  try {
    return Point.fromBytes(encoding, true);
  } catch {
    return undefined;
  }
}

function nodeAccepts(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  const jwk = { kty: "OKP", crv: "Ed25519", x: Buffer.from(key).toString("base64url") };
  try {
    return verify(null, message, createPublicKey({ key: jwk, format: "jwk" }), signature);
  } catch {
    // A runtime may refuse to load a key that is no point.
    return false;
  }
}
