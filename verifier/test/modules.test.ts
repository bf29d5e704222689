// A market's own benchmark: the vectors of modules.
import assert from "node:assert/strict";
import { test } from "node:test";
import { BadInput } from "../src/errors.js";
import { hex } from "../src/frame.js";
import { runUnit } from "../src/wasm/module.js";
import { unhex, vectors } from "./project.js";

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
