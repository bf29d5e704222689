// The proof of a whole table of weights.
import { equals } from "@bufbuild/protobuf";
import { SignedWeightsSchema, type WeightPage } from "../gen/assay/v1/proof_pb.js";
import { demand } from "./errors.js";
import { same } from "./frame.js";
import { climb, rootOf } from "./tree.js";
import { checkSigned, hashesIn, rowLeaf } from "./weight-proof.js";

export const PAGE_ROWS = 4096;

/** Throws a Discrepancy unless the pages are all those of one signed table. */
export function checkPages(network: Uint8Array, groupKey: Uint8Array, pages: WeightPage[]): void {
  const table = pages[0]?.table;
  demand(
    table?.head && table.classesBefore.length + table.classesAfter.length === 0,
    "a table's head has all its classes",
  );
  const [size, { root }] = [Number(table.head.rows), table.head];
  demand(pages.length === Math.max(Math.ceil(size / PAGE_ROWS), 1), "it has too few or too many pages");
  for (const [i, { rows, nextKey, index, path, ...page }] of pages.entries()) {
    demand(page.table && equals(SignedWeightsSchema, page.table, table), `page ${i} is of another table`);
    const first = i * PAGE_ROWS;
    demand(index === BigInt(first) && rows.length === Math.min(PAGE_ROWS, size - first), `page ${i} has other rows`);
    demand(size > 0 || nextKey.length === 0, "an empty table has no key");
    const leaves = rows.map((row, place) => rowLeaf(row, rows[place + 1]?.key ?? nextKey));
    const reached = climb(rootOf(leaves), BigInt(i), BigInt(pages.length), hashesIn(path));
    demand(reached && same(reached, root), `page ${i} is not in the signed tree`);
  }
  checkSigned(network, groupKey, table);
}
