// Both verifiers hold the weights that keepers signed to the log, and so to the next epoch's snapshot.
import assert from "node:assert/strict";
import { mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { create, toJsonString } from "@bufbuild/protobuf";
import { ProofSchema, SignedWeightsSchema, type WeightRow } from "../gen/assay/v1/proof_pb.js";
import { NetworkSchema } from "../gen/assay/v1/record_pb.js";
import { at, hex } from "../src/frame.js";
import { weightsHash } from "../src/weight-proof.js";
import { headOf, rowsOf } from "../src/weight-tree.js";
import { Invention } from "./invent/invention.js";
import { assay, scratch, verifier, writeExport } from "./project.js";
import { pagesOf } from "./weight-vectors.js";

const folder = scratch();
const [exports, networkFile, proofFile] = [join(folder, "exports"), join(folder, "network"), join(folder, "proof")];
const invention = new Invention({ seed: 1, version: 7 });
const [first, second] = [0, 1].map(() => {
  const { books, replay } = invention.scene;
  const items = invention.nextExport();
  return { books, items, file: join(exports, `epoch-${books.epoch}`), ...(replay.result ?? assert.fail()) };
});
assert.ok(first && second);
mkdirSync(exports);
for (const { file, items } of [first, second]) writeExport(file, items);
writeFileSync(networkFile, toJsonString(NetworkSchema, first.books.network));

const rows = rowsOf(first.hosts, first.after);
const [one, other] = [at(rows, 0), at(rows, 1)];
/** The total is the same. */
const swapped = [{ ...one, weight: other.weight }, { ...other, weight: one.weight }, ...rows.slice(2)];
const headFor = (rows: WeightRow[]) => headOf(first.books, rows, first.after);

function judge(signedRows: WeightRow[], path = exports) {
  const table = create(SignedWeightsSchema, { head: headFor(signedRows) });
  table.signature = invention.scene.signAsGroup(weightsHash(first?.books.networkId ?? assert.fail(), table));
  writeFileSync(
    proofFile,
    toJsonString(ProofSchema, create(ProofSchema, { version: 1, weightPages: pagesOf(signedRows, table) })),
  );
  const args = [path, "--network", networkFile, "--proof", proofFile];
  return [verifier(...args), assay("audit", ...args)].map(
    ({ status, stdout, stderr }) => `${status}: ${stdout}${stderr}`,
  );
}

test("a signed table is the next snapshot's, and both take it", () => {
  assert.equal(hex(headFor(rows).tableHash), hex(second.epoch.seal?.tableHash ?? assert.fail()));
  for (const answer of judge(rows)) assert.match(answer, /^0: /);
});

test("both refuse a table that keepers signed and the log does not make, and one of an epoch that they lack", () => {
  for (const answer of judge(swapped)) assert.match(answer, /^1: .*keepers signed other weights/s);
  for (const answer of judge(rows, second.file)) assert.match(answer, /^2: /);
});

test("both refuse an export that has such a table", () => {
  const doctored = join(folder, "doctored");
  const epoch = { ...first.epoch, weights: headFor(swapped) };
  writeExport(
    doctored,
    first.items.map((item) => (item.case === "epoch" ? { ...item, value: epoch } : item)),
  );
  for (const { status, stdout } of [verifier(doctored), assay("audit", doctored)])
    assert.match(`${status}: ${stdout}`, /^1: .*weights/s);
});
