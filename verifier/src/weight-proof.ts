// The hashes of the tree of weights, and the proof of one key. Browsers run this too, so it loads no schema.
import type { SignedWeights, WeightProof, WeightRow } from "../gen/assay/v1/proof_pb.js";
import type { ClassWeight } from "../gen/assay/v1/record_pb.js";
import { blsSignedBy } from "./bls.js";
import { demand } from "./errors.js";
import { H, HASH_BYTES, compare, concat, same } from "./frame.js";
import { climb, leaf } from "./tree.js";

const KEY_BYTES = 32;

export function rowLeaf(r: WeightRow, nextKey: Uint8Array): Uint8Array {
  return leaf(H("weight", r.key, r.name, r.owner, r.signer, r.class, r.pace, r.weight, nextKey));
}

export function classHash(c: ClassWeight): Uint8Array {
  return H("class-weight", c.name, c.totalWeight, c.puzzle, c.cost, c.workMs, Number(c.trial));
}

/** What the keepers' group signs. */
export function weightsHash(network: Uint8Array, { head, classesBefore, classesAfter }: SignedWeights): Uint8Array {
  demand(head, "it has no head");
  const classes = concat([classesBefore, ...head.classes.map(classHash), classesAfter]);
  return H(
    "weights",
    network,
    head.epoch,
    head.stamp,
    head.rows,
    head.root,
    head.tableHash,
    Number(head.shadow),
    classes,
  );
}

export function hashesIn(bytes: Uint8Array): Uint8Array[] {
  demand(bytes.length % HASH_BYTES === 0, "it has a part of a hash");
  return Array.from({ length: bytes.length / HASH_BYTES }, (_, i) =>
    bytes.subarray(i * HASH_BYTES, (i + 1) * HASH_BYTES),
  );
}

/** Whether a key lies in the gap after a row. The last row's gap goes round past the end. */
function isInGap(row: Uint8Array, next: Uint8Array, key: Uint8Array): boolean {
  const [afterRow, beforeNext] = [compare(row, key) < 0, compare(key, next) < 0];
  return compare(row, next) < 0 ? afterRow && beforeNext : afterRow || beforeNext;
}

/** A proof leaves the key out of that key's own row. */
export const isOwn = (row: WeightRow) => row.key.length === 0;

/** Throws a Discrepancy unless the proof is valid. */
export function checkWeight(network: Uint8Array, groupKey: Uint8Array, proof: WeightProof): void {
  const { table, key, row, nextKey, index, path } = proof;
  const [own, ...others] = table?.head?.classes ?? [];
  demand(table?.head && own && others.length === 0, "a proof of a weight has a head with one class");
  demand(key.length === KEY_BYTES, `a key has ${KEY_BYTES} bytes`);
  [table.classesBefore, table.classesAfter].forEach(hashesIn);
  const { rows, root } = table.head;
  if (row) {
    const reached =
      index < rows && climb(rowLeaf(isOwn(row) ? { ...row, key } : row, nextKey), index, rows, hashesIn(path));
    demand(reached && same(reached, root), "the row is not in the signed tree");
    demand(row.class === own.name, "the row is of another class than the head shows");
    demand(isOwn(row) || isInGap(row.key, nextKey, key), "the row says nothing about this key");
  } else demand(rows + index === 0n && nextKey.length + path.length === 0, "the proof lacks its row");
  checkSigned(network, groupKey, table);
}

export function checkSigned(network: Uint8Array, groupKey: Uint8Array, table: SignedWeights): void {
  demand(
    blsSignedBy(groupKey, weightsHash(network, table), table.signature),
    "a majority of keepers did not sign these weights",
  );
}
