// The tree of weights that a settlement leaves.
import { create } from "@bufbuild/protobuf";
import { SignedWeightsSchema, WeightRowSchema, type SignedWeights, type WeightRow } from "../gen/assay/v1/proof_pb.js";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { Table } from "./draw.js";
import { demand } from "./errors.js";
import { at, hex, same, sum } from "./frame.js";
import { isInShadow } from "./shadow.js";
import { rootOf } from "./tree.js";
import { rowLeaf, weightsHash } from "./weight-proof.js";

export function rowsOf(hosts: pb.HostRecord[], after: pb.Checkpoint): WeightRow[] {
  const paced = new Map(hosts.filter(({ payout }) => payout?.pace).map((host) => [hex(host.key), host]));
  return after.accounts.flatMap((account) => {
    const [{ key, name, owner, signer, weight }, host] = [account, paced.get(hex(account.key))];
    const fields = { key, name, owner, signer, weight, class: (host ?? account).class, pace: host?.payout?.pace };
    return host || weight > 0n ? create(WeightRowSchema, fields) : [];
  });
}

export const leavesOf = (rows: WeightRow[]) => rows.map((row, i) => rowLeaf(row, at(rows, (i + 1) % rows.length).key));

/** Throws a Discrepancy unless keepers have signed the very head that a recount has. */
export function checkSignedHead(network: Uint8Array, signed: SignedWeights, head?: pb.WeightsHead): void {
  const recounted = head && weightsHash(network, create(SignedWeightsSchema, { head }));
  demand(recounted && same(recounted, weightsHash(network, signed)), "keepers signed other weights than the log makes");
}

/** Its table's hash is made from the rows themselves, so that the signed table must be the next snapshot's. */
export function headOf(books: Books, rows: WeightRow[], after: pb.Checkpoint): pb.WeightsHead {
  return create(pb.WeightsHeadSchema, {
    epoch: books.epoch,
    stamp: books.now,
    rows: BigInt(rows.length),
    root: rootOf(leavesOf(rows)),
    classes: books.classes.map(({ name, params: { puzzle, cost, workMs, trial } }) => {
      const totalWeight = sum(rows, (row) => (row.class === name ? row.weight : 0n));
      return { name, totalWeight, puzzle, cost, workMs, trial };
    }),
    tableHash: new Table(rows.filter(({ weight }) => weight > 0n)).hash,
    shadow: isInShadow(after),
  });
}
