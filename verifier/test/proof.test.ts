// This follows the page's account of forks, and tests the page and src/proof.ts against the vectors.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { fromJson, type JsonValue } from "@bufbuild/protobuf";
import { ForkSchema, ProofSchema, type Fork } from "../gen/assay/v1/proof_pb.js";
import { NetworkSchema } from "../gen/assay/v1/record_pb.js";
import { Discrepancy } from "../src/errors.js";
import { same } from "../src/frame.js";
import { checkProof, readHead } from "../src/proof.js";
import { node, split } from "../src/tree.js";
import { scratch, vectors, verifier } from "./project.js";

type Case = { name: string; valid: boolean; message: JsonValue };

const file = vectors<{ network: JsonValue; proofs: Case[]; forks: Case[] }>("proof");
const network = fromJson(NetworkSchema, file.network);
/** The hashes of a tree's first `m` leaves and of all `n`, from a consistency proof. */
function grow(m: bigint, n: bigint, path: Uint8Array[], known?: Uint8Array): [Uint8Array, Uint8Array] | undefined {
  const [sibling, rest] = [path.at(-1), path.slice(0, -1)];
  if (m === n) {
    const [hash, ...extra] = known ? [known, ...path] : path;
    return hash && extra.length === 0 ? [hash, hash] : undefined;
  }
  if (!sibling) return undefined;
  const k = split(n);
  const child = m <= k ? grow(m, k, rest, known) : grow(m - k, n - k, rest);
  return child && (m <= k ? [child[0], node(child[1], sibling)] : [node(sibling, child[0]), node(sibling, child[1])]);
}

function isFork(fork: Fork): boolean {
  const [smaller, larger, { prefix }] = [readHead(network, fork.smaller), readHead(network, fork.larger), fork];
  if (fork.version !== 1 || !smaller || !larger || smaller.size > larger.size) return false;
  if (smaller.size === larger.size) return !same(smaller.hash, larger.hash);
  if (!prefix || same(prefix.hash, smaller.hash)) return false;
  const hashes = grow(smaller.size, larger.size, prefix.path, prefix.hash);
  return hashes !== undefined && same(hashes[0], prefix.hash) && same(hashes[1], larger.hash);
}

const lines = vectors<{ network: JsonValue; proofs: Case[] }>("lines");

test("proofs of facts and of lines are valid exactly as their vectors say", () => {
  for (const { network, proofs } of [file, lines])
    for (const { name, valid, message } of proofs) {
      const check = () => checkProof(fromJson(NetworkSchema, network), fromJson(ProofSchema, message));
      if (valid) check();
      else assert.throws(check, Discrepancy, name);
    }
});

test("the command says what a proof proves, and exits with 1 on a false one", () => {
  const folder = scratch();
  const [networkFile, proofFile] = [join(folder, "network.json"), join(folder, "proof.json")];
  writeFileSync(networkFile, JSON.stringify(lines.network));
  const run = (name: string) => {
    writeFileSync(proofFile, JSON.stringify(lines.proofs.find((c) => c.name === name)?.message ?? "none"));
    return verifier("--proof", proofFile, "--network", networkFile);
  };
  const { status, stdout } = run("a debit and a reward");
  assert.equal(status, 0);
  assert.match(stdout, /debit -500, by order "payout-é".*\n.*reward 2560/);
  assert.equal(run("the opposite amount").status, 1);
  assert.equal(run("no proof at all").status, 2);
  assert.equal(verifier("--proof", proofFile).status, 2);
});

test("forks are valid exactly as their vectors say", () => {
  for (const { name, valid, message } of file.forks) assert.equal(isFork(fromJson(ForkSchema, message)), valid, name);
});
