// The keepers' threshold BLS signatures.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { pairingsCancel } from "./pairing.js";
import { remembering } from "./remember.js";

const bls = bls12_381.shortSignatures;
const { G1, G2 } = bls12_381;
const { Fr } = bls12_381.fields;
export const SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

/** Whether a BLS signature is valid. */
export const blsSignedBy = remembering((key: Uint8Array, message: Uint8Array, signature: Uint8Array) => {
  const [signer, signed] = [keyPoint(key), signaturePoint(signature)];
  return !!signer && !!signed && pairingsCancel([bls.hash(message, SUITE), signer], [signed.negate(), G2.Point.BASE]);
});

const keyPoint = remembering((key: Uint8Array) => (key.length === 96 ? pointOf(() => G2.Point.fromBytes(key)) : null));
const signaturePoint = (bytes: Uint8Array) => (bytes.length === 48 ? pointOf(() => G1.Point.fromBytes(bytes)) : null);

/** Whether the bytes are a BLS public key. */
export const isBlsKey = (key: Uint8Array) => keyPoint(key) !== null;

/** Whether the bytes have the form of a BLS signature. */
export const isBlsSignature = (signature: Uint8Array) => signaturePoint(signature) !== null;

function pointOf<Point extends { is0(): boolean }>(decode: () => Point): Point | null {
  try {
    const point = decode();
    return point.is0() ? null : point;
  } catch {
    // The library throws on bytes that are no point of the subgroup.
    return null;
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
