// The audit must reach this verifier's result from random logs under a module, where not every sample is bonded.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { agree } from "./invent/agreement.js";
import { UNDER_A_MODULE, UNDER_A_MODULE_SINCE_7 } from "./invent/reach.js";
import { scratch } from "./project.js";

const NETWORKS = Math.max(3, Number(process.env.NETWORKS ?? 0));
/** More are played, up to this many, while some situation has not come up. */
const MOST_NETWORKS = 12;
const folder = scratch();

for (const [version, situations, what] of [
  [5, UNDER_A_MODULE, "wrong samples with a bond and without"],
  [7, UNDER_A_MODULE_SINCE_7, "bonded samples that votes cover"],
] as const) {
  test(`the audit agrees on invented networks of a module under rules ${version}, which reach ${what}`, () => {
    const missed = new Set(Object.keys(situations));
    for (let seed = 1; seed <= NETWORKS || (seed <= MOST_NETWORKS && missed.size > 0); seed++) {
      const reached = agree({ seed, version, pruned: false, module: "mix" }, join(folder, `${version}-${seed}`));
      for (const situation of reached) missed.delete(situation);
    }
    assert.deepEqual([...missed], []);
  });
}
