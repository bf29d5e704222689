// A real network on the example module, whose units are heavy enough to use much of an engine.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { assay, scratch, verifier } from "./project.js";

test("both verifiers agree with a network that runs the example module", () => {
  const run = join(scratch(), "run");
  const played = assay("run", "verifier/test/matmul.toml", "--dir", run);
  assert.equal(played.status, 0, played.stdout + played.stderr);
  assert.equal(assay("audit", join(run, "exports")).status, 0);
  const { status, stdout, stderr } = verifier(join(run, "exports"), "--json");
  assert.equal(status, 0, stdout + stderr);
  const { epochs } = JSON.parse(stdout) as { epochs: { outcomes: Record<string, number> }[] };
  // Whether votes or keepers decide a claim depends on the machine's speed.
  const ends = epochs.map(({ outcomes: { passed = 0, upheld = 0, failed = 0, rejected = 0, abandoned = 0 } }) => [
    passed + upheld,
    failed + rejected,
    abandoned,
  ]);
  assert.deepEqual(ends, [[7, 2, 1]]);
});
