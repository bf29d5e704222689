// The exports that the first release wrote, and those of its networks once today's keepers have upgraded them.
import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PHASES } from "./invent/reach.js";
import { go, scratch, unpackReleased, verifier } from "./project.js";

const folder = scratch();
for (const archive of ["answers.zip", "cheats.zip", "backup.zip"]) unpackReleased(archive, folder);

function recount(exports: string, network: string, ...flags: string[]) {
  const { status, stdout, stderr } = verifier(exports, "--network", network, "--json", ...flags);
  assert.equal(status, 0, stdout + stderr);
  return (JSON.parse(stdout) as { epochs: { rules: number; checkpoint: string }[] }).epochs;
}

const cases: [exports: string, audit: string, network: string, ...flags: string[]][] = [
  ["answers/exports", "answers/audit.json", "backup/network.json"],
  ["answers/pruned", "answers/audit-pruned.json", "backup/network.json", "--without-openings"],
  ["cheats/exports", "cheats/audit.json", "cheats/network.json"],
];

for (const [exports, audit, network, ...flags] of cases) {
  test(`the first release's ${exports} end in the checkpoints that its audit found`, () => {
    const recounted = recount(join(folder, exports), join(folder, network), ...flags);
    const audited = JSON.parse(readFileSync(join(folder, audit), "utf8")) as { epochs: { after: string }[] };
    assert.deepEqual(
      recounted.map(({ rules, checkpoint }) => [rules, checkpoint]),
      audited.epochs.map(({ after }) => [1, after]),
    );
  });
}

test("its networks verify across an upgrade in each phase, after a short stop and a long one", () => {
  const upgraded = join(folder, "upgraded");
  const made = go("test", "./internal/upgrade", "-count=1", "-run", "OpenEpoch", "-exports", upgraded);
  assert.equal(made.status, 0, made.stdout + made.stderr);
  const names = PHASES.flatMap((phase) => [`${phase}-short`, `${phase}-long`]);
  assert.deepEqual(readdirSync(upgraded).sort(), names.sort());
  for (const name of names) {
    const network = join(upgraded, name, "network.json");
    const whole = recount(join(upgraded, name, "exports"), network);
    assert.deepEqual(
      whole.map(({ rules }) => rules),
      [1, 1, 2, 2],
      name,
    );
    assert.deepEqual(recount(join(upgraded, name, "pruned"), network, "--without-openings"), whole, name);
  }
});
