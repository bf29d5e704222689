// Keepers that disagree on a sample. Both verifiers stop at the first false ruling, so here the
// re-runs are turned off, and the keepers' ledger itself must reach this verifier's result.
import assert from "node:assert/strict";
import { join } from "node:path";
import { mock, test } from "node:test";
import { Court } from "../src/court.js";
import { Invention } from "./invent/invention.js";
import { IN_A_DISPUTE } from "./invent/reach.js";
import { go, scratch, writeExport } from "./project.js";

const EPOCHS = 4;
const NETWORKS = Math.max(6, Number(process.env.NETWORKS ?? 0));
/** More are played, up to this many, while some situation has not come up. */
const MOST_NETWORKS = 20;
const folder = scratch();
mock.method(Court.prototype, "rerun", () => {});

for (const version of [3, 5]) {
  test(`the ledger agrees on invented networks of rules ${version} whose keepers rule falsely`, () => {
    const reached = new Set<string>();
    const files: string[] = [];
    const missed = () => Object.keys(IN_A_DISPUTE).filter((situation) => !reached.has(situation));
    for (let seed = 1; seed <= NETWORKS || (seed <= MOST_NETWORKS && missed().length > 0); seed++) {
      const invention = new Invention({ seed, version, falseRulings: true });
      for (let n = 0; n < EPOCHS; n++) {
        const file = join(folder, `${version}-${seed}-${n}`);
        files.push(file);
        writeExport(file, invention.nextExport());
      }
      for (const situation of invention.reach.reached) reached.add(situation);
    }
    const { status, stderr } = go("run", "./verifier/test/replay", ...files);
    assert.equal(status, 0, stderr);
    assert.deepEqual(missed(), []);
  });
}
