// The keepers' threshold BLS signatures.
import { bls12_381 } from "@noble/curves/bls12-381.js";

const bls = bls12_381.shortSignatures;
const { G1, G2 } = bls12_381;
const { Fr } = bls12_381.fields;
export const SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/** Whether a BLS signature is valid. */
export function blsSignedBy(key: Uint8Array, message: Uint8Array, signature: Uint8Array): boolean {
  if (key.length !== 96 || signature.length !== 48) return false;
  try {
    const [signer, point] = [G2.Point.fromBytes(key), G1.Point.fromBytes(signature)];
    return !signer.is0() && !point.is0() && bls.verify(point, bls.hash(message, SUITE), signer);
  } catch {
    // The library throws on bytes that are no point of the subgroup.
    return false;
  }
}

/** Whether the bytes are a BLS public key. */
export function isBlsKey(key: Uint8Array): boolean {
  try {
    return key.length === 96 && !G2.Point.fromBytes(key).is0();
  } catch {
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

/** Joins partial signatures, given by keeper, unless one is no point. It does not check the result. */
export function combine(partials: ReadonlyMap<bigint, Uint8Array>): Uint8Array | undefined {
  const ids = [...partials.keys()];
  try {
    const terms = [...partials].map(([id, partial]) => G1.Point.fromBytes(partial).multiplyUnsafe(lagrange(id, ids)));
    return terms.reduce((sum, term) => sum.add(term)).toBytes();
  } catch {
    return undefined;
  }
}
