// The vectors of batches. One that keepers skip is a discrepancy in an export.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, fromJson, type JsonValue } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Books } from "../src/books.js";
import { BadInput, Discrepancy } from "../src/errors.js";
import { Replay } from "../src/replay.js";
import { unhex, vectors } from "./project.js";

const file = vectors<{
  network: JsonValue;
  checkpoint: JsonValue;
  cases: { name: string; stamp: number; batch: string; skipped: boolean }[];
}>("batch");

for (const { name, stamp, batch, skipped } of file.cases) {
  test(`a batch ${skipped ? "is refused" : "counts"}: ${name}`, () => {
    const books = new Books(fromJson(pb.NetworkSchema, file.network), fromJson(pb.CheckpointSchema, file.checkpoint));
    // Keepers drop unknown fields as they read the log, so no export has one.
    const decoded = fromBinary(pb.BatchSchema, unhex(batch), { readUnknownFields: false });
    const entry = { index: books.index + 1n, stamp: BigInt(stamp), batch: decoded };
    const apply = () => new Replay(books).apply(create(pb.EntrySchema, entry));
    if (skipped) assert.throws(apply, (error) => error instanceof Discrepancy || error instanceof BadInput);
    else assert.doesNotThrow(apply);
  });
}
