// The keepers' threshold BLS signatures.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { remembering } from "./remember.js";

const bls = bls12_381.shortSignatures;
const { G1, G2 } = bls12_381;
const { Fr } = bls12_381.fields;
export const SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/** Whether a BLS signature is valid. */
export const blsSignedBy = remembering(
  (key: Uint8Array, message: Uint8Array, signature: Uint8Array) =>
    isBlsKey(key) && isBlsSignature(signature) && bls.verify(signature, bls.hash(message, SUITE), key),
);

/** Whether the bytes are a BLS public key. */
export const isBlsKey = remembering((key: Uint8Array) => key.length === 96 && isPoint(G2, key));

/** Whether the bytes have the form of a BLS signature. */
export function isBlsSignature(signature: Uint8Array): boolean {
  return signature.length === 48 && isPoint(G1, signature);
}

function isPoint(group: typeof G1 | typeof G2, bytes: Uint8Array): boolean {
  try {
    return !group.Point.fromBytes(bytes).is0();
  } catch {
    // The library throws on bytes that are no point of the subgroup.
    return false;
  }
}

/** How many of a group's keepers must sign. */
export function threshold(keepers: number): number {
  return Math.floor(keepers / 2) + 1;
}

/** The public key of a keeper's share: the committed polynomial at its ID. */
export function keeperKey(commits: readonly Uint8Array[], id: bigint): Uint8Array {
  return commits.reduceRight((sum, c) => sum.multiplyUnsafe(id).add(G2.Point.fromBytes(c)), G2.Point.ZERO).toBytes();
}

/** The protocol's `L(i)` over a set of keepers. */
export function lagrange(i: bigint, ids: readonly bigint[]): bigint {
  return ids.filter((j) => j !== i).reduce((product, j) => Fr.mul(product, Fr.div(j, Fr.sub(j, i))), 1n);
}

/** Joins a threshold of well-formed partial signatures, given by keeper. It does not check the result. */
export function combine(partials: ReadonlyMap<bigint, Uint8Array>): Uint8Array {
  const ids = [...partials.keys()];
  const terms = [...partials].map(([id, partial]) => G1.Point.fromBytes(partial).multiplyUnsafe(lagrange(id, ids)));
  return terms.reduce((sum, term) => sum.add(term)).toBytes();
}
