// The audit must reach this verifier's result from random logs with owners, a payments key and replaced keys.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { agree } from "./invent/agreement.js";
import { planOf } from "./invent/invention.js";
import { SITUATIONS } from "./invent/keyring.js";
import { scratch } from "./project.js";

const NETWORKS = Math.max(20, Number(process.env.NETWORKS ?? 0));
const folder = scratch();
const missed = new Set(SITUATIONS);

for (let seed = 1; seed <= NETWORKS; seed++) {
  const plan = { ...planOf(seed, 3), keys: true };
  test(`the audit agrees on the invented network ${JSON.stringify(plan)}`, () => {
    for (const situation of agree(plan, join(folder, String(seed)))) missed.delete(situation);
  });
}

test("the epochs that both agree on reach all that keys and owners can do", () => {
  assert.deepEqual([...missed], []);
});
