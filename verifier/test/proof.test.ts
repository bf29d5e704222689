// No export holds a proof. This follows the page's account of proofs, to test the page against its vectors.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromJson, type JsonValue } from "@bufbuild/protobuf";
import { ForkSchema, ProofSchema, type Fork, type Proof } from "../gen/assay/v1/proof_pb.js";
import { NetworkSchema, type Fact } from "../gen/assay/v1/record_pb.js";
import { blsSignedBy } from "../src/bls.js";
import { signedBy } from "../src/ed25519.js";
import { H, hex, same, sha256 } from "../src/frame.js";
import { factHash, networkId } from "../src/hashes.js";
import { vectors } from "./project.js";

type Case = { name: string; valid: boolean; message: JsonValue };
type Head = { size: bigint; hash: Uint8Array; signers: string[] };

const file = vectors<{ network: JsonValue; proofs: Case[]; forks: Case[] }>("proof");
const network = fromJson(NetworkSchema, file.network);
const HEAD = new RegExp(`^(assay/1/facts/${hex(networkId(network))}\n(\\d+)\n(\\S+)\n)\n((?:— \\S+ \\S+\n)+)$`);

const signers = [
  {
    name: "majority",
    keyHash: H("head-key", network.groupKey),
    signed: (text: string, signature: Uint8Array) => blsSignedBy(network.groupKey, H("head", text), signature),
  },
  ...network.keepers.map(({ id, key }) => ({
    name: `keeper-${id}`,
    keyHash: sha256(Buffer.from(`keeper-${id}\n\x01`), key),
    signed: (text: string, signature: Uint8Array) => signedBy(2, key, Buffer.from(text), signature),
  })),
];

function readHead(note: string): Head | undefined {
  const [, text, size, hash, lines] = HEAD.exec(note) ?? [];
  if (!text || !size || !hash || !lines) return undefined;
  const head: Head = { size: BigInt(size), hash: Buffer.from(hash, "base64"), signers: [] };
  for (const [, name, base64 = ""] of lines.matchAll(/— (\S+) (\S+)/g)) {
    const bytes = Buffer.from(base64, "base64");
    const signer = signers.find((s) => s.name === name && same(s.keyHash.subarray(0, 4), bytes.subarray(0, 4)));
    if (!signer) continue;
    if (!signer.signed(text, bytes.subarray(4))) return undefined;
    head.signers.push(signer.name);
  }
  return head.signers.length > 0 && head.size <= 2n ** 48n ? head : undefined;
}

const leaf = (fact: Fact) => sha256(Uint8Array.of(0), factHash(networkId(network), fact));
const node = (left: Uint8Array, right: Uint8Array) => sha256(Uint8Array.of(1), left, right);

/** How many of a tree's leaves lie in its left subtree. */
const split = (size: bigint) => 1n << BigInt((size - 1n).toString(2).length - 1);

/** The hash of a tree from one leaf's audit path. */
function climb(hash: Uint8Array, index: bigint, size: bigint, path: Uint8Array[]): Uint8Array | undefined {
  const [sibling, rest] = [path.at(-1), path.slice(0, -1)];
  if (size === 1n || !sibling) return size === 1n && !sibling ? hash : undefined;
  const k = split(size);
  const child = index < k ? climb(hash, index, k, rest) : climb(hash, index - k, size - k, rest);
  return child && (index < k ? node(child, sibling) : node(sibling, child));
}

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

function isProof({ version, inclusions, head: note }: Proof): boolean {
  const head = readHead(note);
  if (version !== 1 || !head?.signers.includes("majority") || inclusions.length < 1 || inclusions.length > 8)
    return false;
  return inclusions.every(({ fact, path }) => {
    const hash = fact && fact.seq < head.size && climb(leaf(fact), fact.seq, head.size, path);
    return hash && same(hash, head.hash);
  });
}

function isFork(fork: Fork): boolean {
  const [smaller, larger, { prefix }] = [readHead(fork.smaller), readHead(fork.larger), fork];
  if (fork.version !== 1 || !smaller || !larger || smaller.size > larger.size) return false;
  if (smaller.size === larger.size) return !same(smaller.hash, larger.hash);
  if (!prefix || same(prefix.hash, smaller.hash)) return false;
  const hashes = grow(smaller.size, larger.size, prefix.path, prefix.hash);
  return hashes !== undefined && same(hashes[0], prefix.hash) && same(hashes[1], larger.hash);
}

test("proofs are valid exactly as their vectors say", () => {
  for (const { name, valid, message } of file.proofs)
    assert.equal(isProof(fromJson(ProofSchema, message)), valid, name);
});

test("forks are valid exactly as their vectors say", () => {
  for (const { name, valid, message } of file.forks) assert.equal(isFork(fromJson(ForkSchema, message)), valid, name);
});
