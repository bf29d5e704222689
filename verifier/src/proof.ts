// Proofs that a majority of keepers stand behind facts, lines of a statement or a weight.
import type { Proof } from "../gen/assay/v1/proof_pb.js";
import type { Network } from "../gen/assay/v1/record_pb.js";
import { LineSchema, type Line, type SignedLines } from "../gen/assay/v1/statement_pb.js";
import { blsSignedBy } from "./bls.js";
import { signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { H, hex, list, same, sha256 } from "./frame.js";
import { factHash, networkId } from "./hashes.js";
import { more } from "./more.js";
import { climb, leaf } from "./tree.js";
import { checkPages } from "./weight-pages.js";
import { checkWeight } from "./weight-proof.js";

const MOST_FACTS = 8;
const MOST_LINES = 100;

type Head = { size: bigint; hash: Uint8Array; signers: string[] };

const signersOf = (network: Network) => [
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

/** A head with its known signers, unless it is malformed or a signature is false. */
export function readHead(network: Network, note: string): Head | undefined {
  const form = new RegExp(`^(assay/1/facts/${hex(networkId(network))}\n(\\d+)\n(\\S+)\n)\n((?:— \\S+ \\S+\n)+)$`);
  const [, text, size, hash, lines] = form.exec(note) ?? [];
  if (!text || !size || !hash || !lines) return undefined;
  const head: Head = { size: BigInt(size), hash: Buffer.from(hash, "base64"), signers: [] };
  for (const [, name, base64 = ""] of lines.matchAll(/— (\S+) (\S+)/g)) {
    const bytes = Buffer.from(base64, "base64");
    const signer = signersOf(network).find(
      (s) => s.name === name && same(s.keyHash.subarray(0, 4), bytes.subarray(0, 4)),
    );
    if (!signer) continue;
    if (!signer.signed(text, bytes.subarray(4))) return undefined;
    head.signers.push(signer.name);
  }
  return head.signers.length > 0 && head.size <= 2n ** 48n ? head : undefined;
}

/** What the keepers' group signs to prove lines. */
export function linesHash(network: Uint8Array, lines: readonly Line[]): Uint8Array {
  const fields = (l: Line) => [
    l.epoch,
    l.host,
    l.index,
    l.stamp,
    l.kind,
    l.amount,
    l.total,
    l.name,
    l.order,
    l.other,
    Number(l.atSettlement),
  ];
  return H("lines", network, list(lines, fields), more([LineSchema, lines]));
}

function checkLines(network: Network, { lines, signature }: SignedLines): void {
  demand(lines.length >= 1 && lines.length <= MOST_LINES, `a proof holds 1 to ${MOST_LINES} lines`);
  demand(
    blsSignedBy(network.groupKey, linesHash(networkId(network), lines), signature),
    "a majority of keepers did not sign these lines",
  );
}

function checkFacts(network: Network, { inclusions, head: note }: Proof): void {
  const head = readHead(network, note);
  demand(inclusions.length >= 1 && inclusions.length <= MOST_FACTS, `a proof holds 1 to ${MOST_FACTS} facts`);
  demand(head && head.signers.includes("majority"), "the head lacks the signature of a majority of keepers");
  for (const { fact, path } of inclusions) {
    const hash =
      fact && fact.seq < head.size && climb(leaf(factHash(networkId(network), fact)), fact.seq, head.size, path);
    demand(hash && same(hash, head.hash), `fact ${fact?.seq} is not in the signed tree`);
  }
}

/** Throws a Discrepancy unless the proof is valid. */
export function checkProof(network: Network, proof: Proof): void {
  demand(proof.version === 1, `the proof has version ${proof.version}, not 1`);
  if (proof.statement) checkLines(network, proof.statement);
  if (proof.weight) checkWeight(networkId(network), network.groupKey, proof.weight);
  if (proof.weightPages.length > 0) checkPages(networkId(network), network.groupKey, proof.weightPages);
  if (!(proof.statement || proof.weight || proof.weightPages.length) || proof.inclusions.length > 0 || proof.head)
    checkFacts(network, proof);
}
