// The exports that each release wrote, and those of its networks once today's keepers have upgraded them.
import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { PHASES } from "./invent/reach.js";
import { go, scratch, unpackReleased, verifier } from "./project.js";

const folder = scratch();
/** The stopped networks of each format that an upgrade ends. */
const FIXTURES = new Map<number, readonly string[]>([
  [1, PHASES],
  [2, [...PHASES, "voting", "undecided"]],
  [3, [...PHASES, "voting", "undecided"]],
  [4, [...PHASES, "voting", "undecided"]],
]);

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

for (const format of [...FIXTURES.keys(), 5, 6, 7]) {
  const stored = join(folder, `format-${format}`);
  for (const archive of ["answers.zip", "cheats.zip", "backup.zip"]) unpackReleased(format, archive, stored);
  for (const [exports, audit, network, ...flags] of cases) {
    test(`format ${format}'s ${exports} end in the checkpoints that its audit found`, () => {
      const recounted = recount(join(stored, exports), join(stored, network), ...flags);
      const audited = JSON.parse(readFileSync(join(stored, audit), "utf8")) as { epochs: { after: string }[] };
      assert.deepEqual(
        recounted.map(({ rules, checkpoint }) => [rules, checkpoint]),
        audited.epochs.map(({ after }) => [format, after]),
      );
    });
  }
}

test("released networks verify across an upgrade in each phase, after a short stop and a long one", () => {
  const upgraded = join(folder, "upgraded");
  const made = go("test", "./internal/lab/upgrade", "-count=1", "-run", "OpenEpochFinishes", "-exports", upgraded);
  assert.equal(made.status, 0, made.stdout + made.stderr);
  for (const [format, fixtures] of FIXTURES) {
    const networks = join(upgraded, `format-${format}`);
    const names = fixtures.flatMap((fixture) => [`${fixture}-short`, `${fixture}-long`]);
    assert.deepEqual(readdirSync(networks).sort(), names.sort());
    for (const name of names) {
      const network = join(networks, name, "network.json");
      const whole = recount(join(networks, name, "exports"), network);
      assert.deepEqual(
        whole.map(({ rules }) => rules),
        [format, format, /^(waiting|challenge|work|sealed)-/.test(name) ? 5 : 4, 5],
        name,
      );
      assert.deepEqual(recount(join(networks, name, "pruned"), network, "--without-openings"), whole, name);
    }
  }
});
