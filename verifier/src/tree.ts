// Merkle trees, as in RFC 6962.
import { sha256 } from "./frame.js";

export const leaf = (data: Uint8Array) => sha256(Uint8Array.of(0), data);
export const node = (left: Uint8Array, right: Uint8Array) => sha256(Uint8Array.of(1), left, right);

/** How many of a tree's leaves lie in its left subtree. */
export const split = (size: bigint) => 1n << BigInt((size - 1n).toString(2).length - 1);

export function rootOf(leaves: readonly Uint8Array[]): Uint8Array {
  if (leaves.length <= 1) return leaves[0] ?? sha256();
  const k = Number(split(BigInt(leaves.length)));
  return node(rootOf(leaves.slice(0, k)), rootOf(leaves.slice(k)));
}

/** The hash of a tree from one leaf's audit path. */
export function climb(hash: Uint8Array, index: bigint, size: bigint, path: Uint8Array[]): Uint8Array | undefined {
  const [sibling, rest] = [path.at(-1), path.slice(0, -1)];
  if (size === 1n || !sibling) return size === 1n && !sibling ? hash : undefined;
  const k = split(size);
  const child = index < k ? climb(hash, index, k, rest) : climb(hash, index - k, size - k, rest);
  return child && (index < k ? node(child, sibling) : node(sibling, child));
}
