// Signatures that may be by a joint key: m of its n members.
import { isUsableKey, signedBy } from "./ed25519.js";
import { H, at, isRising, list, same } from "./frame.js";

const JOINT_KEYS_VERSION = 5;
const MAX_MEMBERS = 7;
const KEY_BYTES = 32;
const SIGNATURE_BYTES = 64;

export const jointKey = (needed: number, members: Uint8Array[]) =>
  H(
    "joint-key",
    needed,
    list(members, (key) => key),
  );
export const isJoint = (signature: Uint8Array) => signature.length !== SIGNATURE_BYTES;
export const memberHash = (joint: Uint8Array, hash: Uint8Array) => H("joint-signature", joint, hash);

/** Whether a plain key or a joint one has signed. */
export function signedByAny(version: number, key: Uint8Array, hash: Uint8Array, signature: Uint8Array): boolean {
  if (version < JOINT_KEYS_VERSION || !isJoint(signature)) return signedBy(version, key, hash, signature);
  const [needed = 0, size = 0] = signature;
  const partsAt = 2 + size * KEY_BYTES;
  if (needed < 1 || needed > size || size < 2 || size > MAX_MEMBERS) return false;
  if (signature.length !== partsAt + needed * (1 + SIGNATURE_BYTES)) return false;
  const members = pieces(signature.subarray(2, partsAt), KEY_BYTES);
  if (!isRising(members) || !members.every(isUsableKey) || !same(jointKey(needed, members), key)) return false;
  const parts = pieces(signature.subarray(partsAt), 1 + SIGNATURE_BYTES);
  const isSound = (part: Uint8Array) =>
    at(part, 0) < size && signedBy(version, at(members, at(part, 0)), memberHash(key, hash), part.subarray(1));
  return isRising(parts.map((part) => part.subarray(0, 1))) && parts.every(isSound);
}

function pieces(bytes: Uint8Array, size: number): Uint8Array[] {
  return Array.from({ length: bytes.length / size }, (_, i) => bytes.subarray(i * size, (i + 1) * size));
}
