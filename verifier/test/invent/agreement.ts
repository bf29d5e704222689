// The audit, which runs the keepers' own rules, must reach this verifier's result from random logs.
import assert from "node:assert/strict";
import { mkdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import type { Item } from "../../src/export.js";
import { Invention, planOf, type Plan } from "./invention.js";
import { situations } from "./reach.js";
import { EPOCHS } from "./scene.js";
import { assay, scratch, verifier, writeExport } from "../project.js";

const NETWORKS = Math.max(30, Number(process.env.NETWORKS ?? 0));
const MOST_NETWORKS = 90;
const folder = scratch();

/** Has both verifiers judge an invented network, and returns the situations that it reached. */
export function agree(plan: Plan, exports: string, visit: (item: Item) => void = () => {}): Set<string> {
  const invention = new Invention(plan);
  mkdirSync(exports);
  for (let n = 0; n < EPOCHS; n++) {
    const [file, items] = [join(exports, `epoch-${invention.scene.books.epoch}`), invention.nextExport()];
    writeExport(file, items);
    items.forEach(visit);
  }
  const audit = assay("audit", exports, `--without-openings=${plan.pruned}`);
  assert.equal(audit.status, 0, audit.stdout + audit.stderr);
  // The invention knew what the export leaves out. The command must do without.
  if (plan.pruned) {
    const recount = verifier(exports, "--without-openings");
    assert.equal(recount.status, 0, recount.stdout + recount.stderr);
  }
  return invention.keyring?.reached ?? invention.reach.reached;
}

/** Each version of the rules has a test file of its own, so that they run side by side. */
export function testInventedNetworks(rules: number): void {
  const missed = new Set(situations(rules));
  for (let seed = 1; seed <= NETWORKS; seed++) {
    const plan = planOf(seed, rules);
    test(`the audit agrees on the invented network ${JSON.stringify(plan)}`, () => {
      for (const situation of agree(plan, join(folder, `${rules}-${seed}`))) missed.delete(situation);
    });
  }
  test(`the epochs that both agree on reach everything that rules ${rules} changed`, () => {
    // A rare situation may take more networks, on which both must agree too.
    for (let seed = NETWORKS + 1; seed <= MOST_NETWORKS && missed.size > 0; seed++)
      for (const situation of agree(planOf(seed, rules), join(folder, `${rules}-${seed}`))) missed.delete(situation);
    assert.deepEqual([...missed], []);
  });
}
