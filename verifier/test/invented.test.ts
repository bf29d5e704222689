// The audit, which runs the keepers' own rules, must reach this verifier's result from random logs.
import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Invention, planOf } from "./invent/invention.js";
import { RULES } from "./invent/reach.js";
import { assay, scratch, verifier, writeExport } from "./project.js";

const EPOCHS = 6;
const NETWORKS = Math.max(30, Number(process.env.NETWORKS ?? 0));
const folder = scratch();
const reached = new Set<string>();

for (let seed = 1; seed <= NETWORKS; seed++) {
  const plan = planOf(seed);
  test(`the audit agrees on the invented network ${JSON.stringify(plan)}`, () => {
    const [invention, exports] = [new Invention(plan), join(folder, String(seed))];
    mkdirSync(exports);
    for (let n = 0; n < EPOCHS; n++) {
      writeExport(join(exports, `epoch-${invention.scene.books.epoch}`), invention.nextExport());
    }
    const audit = assay("audit", exports, `--without-openings=${plan.pruned}`);
    assert.equal(audit.status, 0, audit.stdout + audit.stderr);
    for (const rule of invention.reach.reached) reached.add(rule);
    if (!plan.pruned) return;
    // The invention knew each brief's hash. The command must find them in the export.
    const recount = verifier(exports, "--without-openings");
    assert.equal(recount.status, 0, recount.stdout + recount.stderr);
  });
}

test("the epochs that both agree on reach everything that rules 2 changed", () => {
  const missed = RULES.filter((rule) => !reached.has(rule));
  assert.deepEqual(missed, []);
});
