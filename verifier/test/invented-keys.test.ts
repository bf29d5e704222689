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

const NETWORKS_OF_LATER_RULES = 10;
const plans = (count: number, rules: number) =>
  Array.from({ length: count }, (_, i) => ({ ...planOf(i + 1, rules), keys: true }));

for (const [i, plan] of [
  ...plans(NETWORKS, 3),
  ...plans(NETWORKS_OF_LATER_RULES, 4),
  ...plans(NETWORKS_OF_LATER_RULES, 5),
].entries()) {
  test(`the audit agrees on the invented network ${JSON.stringify(plan)}`, () => {
    for (const situation of agree(plan, join(folder, String(i)))) missed.delete(situation);
  });
}

test("the epochs that both agree on reach all that keys and owners can do", () => {
  assert.deepEqual([...missed], []);
});
