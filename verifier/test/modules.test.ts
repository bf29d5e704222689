// A market's own benchmark: the vectors of modules, and a real network's exports under them.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { BadInput } from "../src/errors.js";
import { readItems, type Item } from "../src/export.js";
import { EMPTY, hex } from "../src/frame.js";
import { runUnit } from "../src/wasm/module.js";
import { assay, scratch, unhex, vectors, verifier, writeExport } from "./project.js";

interface Vector {
  name: string;
  module: string;
  units: { job: string; index: number; cost: number; output: string; steps?: number }[];
}

for (const { name, module, units } of vectors<Vector[]>("modules")) {
  test(`the module ${name} gives the outputs and steps of its vectors`, () => {
    const binary = unhex(module);
    assert.ok(units.length > 0);
    for (const { job, index, cost, output, steps } of units) {
      const result = runUnit(binary, unhex(job), index, cost);
      assert.deepEqual([hex(result.output), result.steps], [output, steps], `unit ${index} at cost ${cost}`);
    }
  });
}

test("bytes that are no module are bad input, and never a failed unit", () => {
  assert.throws(() => runUnit(unhex("0061736d0100000007"), Buffer.alloc(32), 0, 1), BadInput);
});

/** The checkpoints and orders of an export that have a module. */
function holdersIn(items: Item[]): { module: Uint8Array }[] {
  const holders = items.flatMap((item): { module: Uint8Array }[] => {
    if (item.case === "before" || item.case === "after") return [item.value];
    const commands = item.case === "entry" ? (item.value.batch?.commands ?? []) : [];
    return commands.flatMap(({ kind }) => (kind.case === "order" ? [kind.value] : []));
  });
  return holders.filter(({ module }) => module.length > 0);
}

test("both verifiers agree with a network that runs modules, and neither takes another module", async () => {
  const folder = scratch();
  const [exports, planted] = [join(folder, "run/exports"), join(folder, "planted")];
  const played = assay("run", "verifier/test/modules.toml", "--dir", join(folder, "run"));
  assert.equal(played.status, 0, played.stderr);
  assert.equal(assay("audit", exports).status, 0);
  const { status, stdout, stderr } = verifier(exports, "--json");
  assert.equal(status, 0, stdout + stderr);
  const { epochs } = JSON.parse(stdout) as { epochs: { outcomes: Record<string, number> }[] };
  const outcomes = epochs.map(({ outcomes: { passed, abandoned } }) => [passed, abandoned]);
  const [passed = 0, spoilt = 0] = outcomes.pop() ?? [];
  assert.ok(passed + spoilt >= 7 && spoilt > 1, `${passed} claims passed under the last module, and ${spoilt} did not`);
  assert.deepEqual(outcomes, [
    [7, 1],
    [0, 1],
    [7, 0],
  ]);

  const items: Item[] = [];
  for await (const item of readItems(join(exports, "epoch-1"))) items.push(item);
  const holders = holdersIn(items);
  // Both checkpoints and one order, which each keeper that is asked to confirm it may log once.
  const logged = items.flatMap((item) =>
    item.case === "entry" ? holdersIn([item]).map((order) => ({ order, keeper: item.value.batch?.keeper })) : [],
  );
  assert.ok(logged.length > 0);
  assert.equal(holders.length, 2 + new Set(logged.map(({ keeper }) => keeper)).size);
  for (const { order } of logged) assert.deepEqual(order, logged[0]?.order);
  for (const holder of holders) {
    const { module } = holder;
    for (const other of [EMPTY, module.subarray(1)]) {
      holder.module = other;
      writeExport(planted, items);
      assert.deepEqual([verifier(planted).status, assay("audit", planted).status], [1, 1]);
    }
    holder.module = module;
  }
});
