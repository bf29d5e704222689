import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { join } from "node:path";
import { test } from "node:test";

test("the verifier fails if its output cannot be written", () => {
  const main = join(import.meta.dirname, "../src/main.js");
  const { status, stderr } = spawnSync("sh", ["-c", '"$0" "$1" --help >/dev/full', process.execPath, main]);
  assert.equal(status, 2);
  assert.match(String(stderr), /ENOSPC/);
});
