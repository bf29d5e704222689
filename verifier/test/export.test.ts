// A real network's fresh exports, as they are and with planted changes.
import assert from "node:assert/strict";
import { createPrivateKey, sign } from "node:crypto";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import * as pb from "../gen/assay/v1/record_pb.js";
import { batchHash } from "../src/batches.js";
import { BadInput, Discrepancy } from "../src/errors.js";
import { Reader, readItems, type Item } from "../src/export.js";
import { EMPTY, at, hex, sha256, u64 } from "../src/frame.js";
import { networkId } from "../src/hashes.js";
import { decodeSamples, encodeSamples } from "../src/samples.js";
import { verifyExport } from "../src/verify.js";
import { witnessOf } from "./invent/batches.js";
import { assay, scratch, verifier, writeExport } from "./project.js";

const folder = scratch();
const [exports, networkFile] = [join(folder, "run/exports"), join(folder, "run/network.json")];
let report: { epochs: Record<"honest" | "fake", Record<string, number>>[] };

before(() => {
  const { status, stdout, stderr } = assay("run", "verifier/test/cheats.toml", "--json", "--dir", join(folder, "run"));
  assert.equal(status, 0, stderr);
  report = JSON.parse(stdout) as typeof report;
});

async function load(epoch: number): Promise<Item[]> {
  const items: Item[] = [];
  for await (const item of readItems(join(exports, `epoch-${epoch}`))) items.push(item);
  return items;
}

/** The values of one case among a union's members. */
function only<T extends { case?: string; value?: unknown }, K extends T["case"]>(all: T[], kind: K) {
  return all.filter((one) => one.case === kind).map((one) => one.value as Extract<T, { case: K }>["value"]);
}

function first<T>(all: T[], wanted: (one: T) => unknown = () => true): T {
  return all.find(wanted) ?? assert.fail("the run has nothing to plant this change in");
}

const commands = (items: Item[]) => only(items, "entry").flatMap((entry) => entry.batch?.commands ?? []);
const logged = <K extends pb.Command["kind"]["case"]>(items: Item[], kind: K) =>
  only(
    commands(items).map((command) => command.kind),
    kind,
  );
const flip = (bytes: Uint8Array) => (bytes[0] = at(bytes, 0) ^ 1);
const fact = (items: Item[], outcome: pb.Outcome) => first(only(items, "fact"), (f) => f.outcome === outcome);
const payout = (items: Item[]) => first(only(items, "host")).payout ?? assert.fail("no payout");

function drop(items: Item[], wanted: (kind: pb.Command["kind"]) => boolean): void {
  for (const { batch } of only(items, "entry"))
    if (batch) batch.commands = batch.commands.filter((c) => !wanted(c.kind));
}

/** Signs every batch and witness again, as a forger that holds the keepers' keys would. */
function signAgain(items: Item[]): void {
  const network = first(only(items, "network"));
  const secretOf = (id: bigint) => createPrivateKey(readFileSync(join(folder, `run/keeper-${id}/keys/signing.key`)));
  const secrets = new Map(network.keepers.map(({ id }) => [id, secretOf(id)]));
  const signer = (id: bigint) => ({
    key: EMPTY,
    sign: (hash: Uint8Array) => sign(null, hash, secrets.get(id) ?? assert.fail()),
  });
  for (const batch of only(items, "entry").flatMap((entry) => entry.batch ?? [])) {
    const openings = only(
      batch.commands.map(({ kind }) => kind),
      "opening",
    );
    batch.witnesses = batch.witnesses.map(({ keeper }) =>
      witnessOf(networkId(network), keeper, signer(keeper), openings),
    );
    batch.signature = signer(batch.keeper).sign(batchHash(networkId(network), batch));
  }
}

test("the recount has the outcomes that clients saw, of every kind", () => {
  const { status, stdout, stderr } = verifier(exports, "--network", networkFile, "--json");
  assert.equal(status, 0, stdout + stderr);
  const { epochs } = JSON.parse(stdout) as { epochs: { outcomes: Record<string, number> }[] };
  assert.equal(epochs.length, 2);
  for (const outcome of ["passed", "failed", "undecided", "upheld", "rejected", "abandoned"]) {
    const seen = report.epochs.map(({ honest, fake }) => Number(honest[outcome]) + Number(fake[outcome]));
    const recounted = epochs.map(({ outcomes }) => outcomes[outcome]);
    assert.deepEqual(recounted, seen, outcome);
    assert.ok(Math.max(...seen) > 0, `no claim was ${outcome}`);
  }
});

const planted: [string, RegExp, (items: Item[]) => unknown][] = [
  ["a flipped verdict", /^fact \d+: in outcome/, (x) => (fact(x, pb.Outcome.FAILED).outcome = pb.Outcome.PASSED)],
  ["a flipped resolution", /^fact \d+: in outcome/, (x) => (fact(x, pb.Outcome.UPHELD).outcome = pb.Outcome.REJECTED)],
  ["a wrong tally", /^fact \d+: in valid_slots/, (x) => fact(x, pb.Outcome.PASSED).validSlots++],
  [
    "a missing fact",
    /^fact \d+: the export has nothing/,
    (x) =>
      x.splice(
        x.findLastIndex((i) => i.case === "fact"),
        1,
      ),
  ],
  ["a wrong payout", /^host \w+: in payout.reward/, (x) => payout(x).reward++],
  [
    "a wrong next weight",
    /^the last checkpoint: in accounts.0.weight/,
    (x) => first(first(only(x, "after")).accounts).weight++,
  ],
  ["an altered first weight", /genesis/, (x) => first(first(only(x, "before")).accounts).weight++],
  [
    "funds that its totals lack",
    /first checkpoint: its totals/,
    (x) => {
      const start = first(only(x, "before"));
      start.epoch = 5n;
      first(start.accounts).balance++;
    },
  ],
  [
    "params out of range",
    /first checkpoint: its max_claims/,
    (x) => {
      const start = first(only(x, "before"));
      start.epoch = 5n;
      (start.params ?? assert.fail()).maxClaims = 0;
    },
  ],
  ["a wrong version", /version 1, but settles under rules 7/, (x) => (first(only(x, "network")).version = 1)],
  ["a wrong seed", /^the summary: in seal.seed/, (x) => flip(first(only(x, "epoch")).seal?.seed ?? assert.fail())],
  ["a forged vote", /\(ballot\): it is not signed/, (x) => flip(first(logged(x, "ballot")).votes.subarray(-1))],
  ["a forged claim", /\(claim\): it is not signed/, (x) => first(logged(x, "claim")).score++],
  ["a forged order", /\(order\): it is not signed/, (x) => (first(logged(x, "order")).holdEpoch = 99n)],
  [
    "forged shares",
    /\(claim\): the log never made its challenge/,
    (x) => logged(x, "share").forEach(({ partial }) => flip(partial)),
  ],
  ["an altered digest", /\(opening\): .* logged digest/, (x) => flip(first(logged(x, "opening")).proofDigest)],
  ["an altered output", /\(opening\): its proof/, (x) => flip(first(logged(x, "opening")).outputs)],
  [
    "right work ruled wrong",
    /\(ruling\): .* is clean/,
    (x) => {
      const ruling = first(logged(x, "ruling"), (r) => !r.wrong);
      Object.assign(ruling, { wrong: true, sample: at(decodeSamples(ruling.clean), 0), clean: encodeSamples([]) });
    },
  ],
  [
    "wrong work ruled right",
    /\(ruling\): it is clean/,
    (x) => {
      const ruling = first(logged(x, "ruling"), (r) => r.wrong);
      Object.assign(ruling, { wrong: false, sample: 0, clean: encodeSamples([ruling.sample]) });
    },
  ],
  [
    "a misquoted output",
    /^host \w+: in claim.finding.opened_output/,
    (x) => flip(first(only(x, "host"), (host) => host.claim?.finding).claim?.finding?.openedOutput ?? assert.fail()),
  ],
  ["a stamp that goes back", /stamp goes back/, (x) => (at(only(x, "entry"), 9).stamp = 1n)],
  [
    "a dropped claim",
    /\(share\): a majority of keepers attest state/,
    (x) => {
      const { host } = first(logged(x, "claim"));
      drop(x, (kind) => kind.case === "claim" && hex(kind.value.host) === hex(host));
    },
  ],
  [
    "one validator's dropped votes",
    /^fact \d+/,
    (x) => {
      const { key } = first(only(x, "host"), (host) => host.payout?.slotsDone);
      drop(x, (kind) => kind.case === "ballot" && hex(kind.value.validator) === hex(key));
    },
  ],
];

for (const [name, named, plant] of planted) {
  test(`it catches ${name}`, async () => {
    const items = await load(1);
    plant(items);
    signAgain(items);
    await assert.rejects(verifyExport(new Reader(items.values()), {}), (error) => {
      assert.ok(error instanceof Discrepancy, String(error));
      assert.match(error.message, named);
      return true;
    });
  });
}

test("it catches a batch whose origin is changed", async () => {
  const items = await load(1);
  const batch = first(only(items, "entry")).batch ?? assert.fail();
  batch.keeper = (batch.keeper % 3n) + 1n;
  await assert.rejects(verifyExport(new Reader(items.values()), {}), /its batch is not signed by keeper/);
});

test("a broken link between epochs exits 1 and is named", async () => {
  const [forged, second] = [join(folder, "forged"), await load(2)];
  first(first(only(second, "before")).accounts).balance++;
  mkdirSync(forged);
  writeExport(join(forged, "epoch-1"), await load(1));
  writeExport(join(forged, "epoch-2"), second);
  const { status, stdout } = verifier(forged);
  assert.equal(status, 1);
  assert.match(stdout, /epoch-2: the link to the epoch before: in accounts.0.balance/);
});

test("every file of a folder is read, whatever its name", async () => {
  const [named, second] = [join(folder, "named"), await load(2)];
  mkdirSync(named);
  writeExport(join(named, "epoch-1"), await load(1));
  writeExport(join(named, "a.bin"), second);
  writeFileSync(join(named, ".draft"), "passed over");
  assert.match(verifier(named).stdout, /^Epoch 1 agrees.*\nEpoch 2 agrees/);
  first(only(second, "fact")).score++;
  writeExport(join(named, "a.bin"), second);
  assert.equal(verifier(named).status, 1);
  writeExport(join(named, "copy"), second);
  assert.match(verifier(named).stderr, /both of epoch 2/);
  writeFileSync(join(named, "copy"), "some notes");
  assert.equal(verifier(named).status, 2);
});

test("another network's export exits 1", () => {
  const other = join(folder, "other.json");
  writeFileSync(other, JSON.stringify({ ...JSON.parse(readFileSync(networkFile, "utf8")), name: "other" }));
  const { status, stdout } = verifier(exports, "--network", other, "--json");
  assert.equal(status, 1);
  assert.match(stdout, /"discrepancy": ".*another network"/);
});

test("bad input exits 2 with one line of reason", async () => {
  const [cut, early, pruned, empty] = [
    join(folder, "cut"),
    join(folder, "early"),
    join(folder, "pruned"),
    join(folder, "empty"),
  ];
  const items = await load(1);
  writeFileSync(cut, readFileSync(join(exports, "epoch-1")).subarray(0, 50_000));
  writeFileSync(empty, "");
  writeExport(early, items.slice(0, -9));
  for (const opening of logged(items, "opening")) opening.proof = new Uint8Array();
  writeExport(pruned, items);
  const later = join(folder, "later");
  first(only(items, "network")).version = 99;
  writeExport(later, items);
  for (const path of [cut, early, pruned, later, empty, networkFile, folder, join(folder, "absent")]) {
    const { status, stderr } = verifier(path);
    assert.equal(status, 2, path);
    assert.match(stderr, /^assay-verifier: .*\n$/);
  }
  for (const args of [[], [exports, "--bogus"], [exports, "--network", cut]]) assert.equal(verifier(...args).status, 2);
});

test("a damaged byte never crashes it", async () => {
  const [whole, damaged] = [readFileSync(join(exports, "epoch-2")), join(folder, "damaged")];
  for (let seed = 0; seed < 20; seed++) {
    const bytes = Buffer.from(whole);
    // Half of the changes fall in the network and the first checkpoint, which the rest depends on.
    flip(bytes.subarray(sha256(u64(seed)).readUInt32BE() % (seed % 2 ? bytes.length : 2500)));
    writeFileSync(damaged, bytes);
    await verifyExport(new Reader(readItems(damaged)), {}).catch((error: unknown) =>
      assert.ok(error instanceof Discrepancy || error instanceof BadInput, String(error)),
    );
  }
});
