// The audit, which runs the keepers' own rules, must reach this verifier's result from random logs.
import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Invention } from "./invent.js";
import { assay, scratch, writeExport } from "./project.js";

const EPOCHS = 6;
const NETWORKS = Number(process.env.NETWORKS ?? 3);
const folder = scratch();

for (let seed = 1; seed <= NETWORKS; seed++) {
  test(`the audit agrees on invented network ${seed}`, () => {
    const [invention, exports] = [new Invention(seed), join(folder, String(seed))];
    mkdirSync(exports);
    for (let n = 0; n < EPOCHS; n++) writeExport(join(exports, `epoch-${invention.epoch}`), invention.nextExport());
    const { status, stdout, stderr } = assay("audit", exports);
    assert.equal(status, 0, stdout + stderr);
  });
}
