// Proofs of weights, as the verifier and the package for browsers judge them.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { fromJson, toJson, type JsonValue } from "@bufbuild/protobuf";
import { ProofSchema } from "../gen/assay/v1/proof_pb.js";
import { NetworkSchema } from "../gen/assay/v1/record_pb.js";
import { EMBEDDED, PACKAGE, bundle } from "../src/browser/bundle.js";
import { Discrepancy } from "../src/errors.js";
import { at } from "../src/frame.js";
import { checkProof } from "../src/proof.js";
import { ROOT, scratch, vectors, verifier } from "./project.js";
import { longTables, weightVectors, type WeightVectors } from "./weight-vectors.js";

const folder = scratch();
const embedded = readFileSync(EMBEDDED, "utf8");
const { verifyWeight } = (await import(
  `data:text/javascript,${encodeURIComponent(embedded)}`
)) as typeof import("../src/browser/index.js");
const { network, proofs, tables } = weightVectors;
const machine = at(proofs, 0).message;

/** Copies with one value changed, one field left out, or one added. */
function alterations(json: JsonValue): JsonValue[] {
  if (typeof json === "boolean") return [!json];
  if (typeof json === "number") return [json + 1];
  if (typeof json === "string")
    return /^\d+$/.test(json) ? [`${BigInt(json) + 1n}`] : [(json[0] === "A" ? "B" : "A") + json.slice(1)];
  if (Array.isArray(json))
    return [[], [...json, ...json], ...json.flatMap((item, i) => alterations(item).map((to) => json.with(i, to)))];
  const fields = Object.entries(json ?? {});
  const changed = fields.flatMap(([name, value]) =>
    [null, ...alterations(value)].map((to) => ({ ...json, [name]: to })),
  );
  return [{ ...json, extra: 1 }, ...changed];
}

/** All the vectors, and every alteration of those that show a key's own row. */
const cases = [
  ...proofs,
  ...proofs
    .filter(({ name, valid }) => valid && !name.startsWith("no row"))
    .flatMap(({ name, message }) => alterations(message).map((to) => ({ name, valid: false, message: to }))),
];

function isValid(check: () => unknown): boolean {
  try {
    check();
    return true;
  } catch {
    return false;
  }
}

test("the vectors of weights are up to date", () => {
  if (process.env.UPDATE)
    writeFileSync(join(ROOT, "vectors/weights.json"), `${JSON.stringify(weightVectors, null, 1)}\n`);
  assert.deepEqual(vectors<WeightVectors>("weights"), weightVectors, "if that is meant, run this test with UPDATE=1");
});

test("the explorer's copy of the package is up to date", async () => {
  assert.ok(embedded === (await bundle()), "run `npm run bundle`");
});

test("the verifier takes proofs of weights exactly as their vectors say", () => {
  for (const { name, valid, message } of [...proofs, ...tables, ...longTables()]) {
    const check = () => checkProof(fromJson(NetworkSchema, network), fromJson(ProofSchema, message));
    if (valid) check();
    else assert.throws(check, Discrepancy, name);
  }
  const [networkFile, proofFile] = [join(folder, "network.json"), join(folder, "proof.json")];
  writeFileSync(networkFile, JSON.stringify(network));
  writeFileSync(proofFile, JSON.stringify(machine));
  assert.match(verifier("--proof", proofFile, "--network", networkFile).stdout, /weight 1152921504606846977 of .* gpu/);
});

test("the package does so too, and refuses a proof with any field altered", () => {
  assert.ok(cases.length > 300);
  for (const { name, valid, message } of cases)
    assert.equal(
      isValid(() => verifyWeight(network as object, JSON.stringify(message))),
      valid,
      `${name}: ${JSON.stringify(message)}`,
    );
});

test("the package says what is proven, from either spelling of the fields", () => {
  const camelCase = toJson(ProofSchema, fromJson(ProofSchema, machine), { alwaysEmitImplicit: true });
  const proven = verifyWeight(`\ufeff${JSON.stringify(network)}`, camelCase as object);
  assert.deepEqual([proven.epoch, proven.key, proven.weight], [12n, "40".repeat(32), 2n ** 60n + 1n]);
  assert.deepEqual(proven.row, {
    ...{ name: "acme/1", owner: "01".repeat(32), signer: "02".repeat(32), pace: 2n ** 40n },
    class: { name: "gpu", totalWeight: 2n ** 60n + 2n, puzzle: "argon2id", cost: 64, workMs: 60_000n, trial: false },
  });
  const absent = verifyWeight(
    network as object,
    proofs.find(({ name }) => name === "no row, between two")?.message as object,
  );
  assert.deepEqual([absent.key, absent.weight, absent.row], ["50".repeat(32), 0n, undefined]);
  assert.throws(() => verifyWeight("{", "{}"), /the network file is no JSON/);
  assert.throws(() => verifyWeight({ ...(network as object), name: "other" }, machine as object), /did not sign/);
  assert.throws(
    () => verifyWeight(network as object, { ...(machine as object), head: "a" }),
    /no part of one key's weight/,
  );
});

test("a real browser judges every case alike", async (t) => {
  const script = `
    import { verifyWeight } from "/package.js";
    const { network, cases } = ${JSON.stringify({ network, cases }).replaceAll("<", "\\u003c")};
    document.body.textContent = cases.map(({ message }) => Number((${isValid})(() => verifyWeight(network, message)))).join("");`;
  const server = createServer(({ url }, response) => {
    response.setHeader("Content-Type", `text/${url === "/" ? "html" : "javascript"}; charset=utf-8`);
    response.end(url === "/" ? `<script type="module">${script}</script>` : embedded);
  }).listen(0, "127.0.0.1");
  t.after(() => server.close());
  await once(server, "listening");
  const { stdout } = await promisify(execFile)("chromium", [
    ...["--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", "--disable-background-networking"],
    ...["--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
    ...[`--user-data-dir=${join(folder, "browser")}`, "--dump-dom"],
    `http://127.0.0.1:${(server.address() as AddressInfo).port}/`,
  ]);
  assert.equal(/<body>(.*)<\/body>/.exec(stdout)?.[1], cases.map(({ valid }) => Number(valid)).join(""));
});

test("the packed package works in a fresh folder, with its types", () => {
  const fresh = scratch();
  const run = (program: string, ...args: string[]) => execFileSync(program, args, { cwd: fresh, encoding: "utf8" });
  run("npm", "pack", "--silent", PACKAGE);
  run("npm", "install", "--offline", "--no-audit", "--no-fund", "./assay-proof-1.0.0.tgz");
  const inputs = [network, machine].map((json) => JSON.stringify(json)).join(", ");
  const program = `import { verifyWeight } from "assay-proof"; const pace: bigint | undefined = verifyWeight(${inputs}).row?.pace;`;
  writeFileSync(join(fresh, "use.mts"), `${program} console.log(String(pace));`);
  run(join(ROOT, "verifier/node_modules/.bin/tsc"), "--strict", "--module", "nodenext", "use.mts");
  assert.equal(run(process.execPath, "use.mjs"), `${2n ** 40n}\n`);
});
