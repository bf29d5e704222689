// Reads a proof's file, and says what it proves.
import { readFile } from "node:fs/promises";
import { fromJsonString } from "@bufbuild/protobuf";
import {
  ProofSchema,
  type Proof,
  type SignedWeights,
  type WeightPage,
  type WeightProof,
} from "../gen/assay/v1/proof_pb.js";
import { Outcome, type Fact, type Network } from "../gen/assay/v1/record_pb.js";
import { LineKind, type Line } from "../gen/assay/v1/statement_pb.js";
import { BadInput, Discrepancy, reason, within } from "./errors.js";
import { hex } from "./frame.js";
import { checkProof } from "./proof.js";
import { isOwn } from "./weight-proof.js";

export interface ProofReport {
  ok: boolean;
  /** One sentence for each fact, line and weight. */
  proven: string[];
  discrepancy?: string;
}

async function readProof(path: string): Promise<Proof> {
  try {
    return fromJsonString(ProofSchema, await readFile(path, "utf8"));
  } catch (error) {
    throw new BadInput(`${path} is not a proof: ${reason(error)}`);
  }
}

function describeFact({ epoch, outcome, host }: Fact): string {
  return `Epoch ${epoch}${host.length > 0 ? `, host ${hex(host)}` : ""}: ${Outcome[outcome]?.toLowerCase()}.`;
}

function describeLine({ epoch, host, kind, amount, total, order }: Line): string {
  const cause = order && `, by order ${JSON.stringify(order)}`;
  return `Epoch ${epoch}, host ${hex(host)}: ${LineKind[kind]?.toLowerCase()} ${amount}${cause}. It then held ${total}.`;
}

function describeWeight({ table, key, row }: WeightProof): string {
  const [subject, own] = [`Epoch ${table?.head?.epoch}, host ${hex(key)}`, table?.head?.classes[0]];
  if (!row || !isOwn(row)) return `${subject}: no pace, and no weight afterwards.`;
  return `${subject}: pace ${row.pace}, and afterwards weight ${row.weight} of ${own?.totalWeight} in class ${row.class || "main"}.`;
}

function describeTable({ table }: WeightPage): string {
  return `Epoch ${table?.head?.epoch}: the whole table of weights, with ${table?.head?.rows} rows.`;
}

/** The signed head in a valid proof of weights. */
export async function readSignedWeights(network: Network, path: string): Promise<SignedWeights> {
  const proof = await readProof(path);
  const [table, another] = [proof.weight?.table, proof.weightPages[0]?.table].filter((one) => one !== undefined);
  if (!table || another || proof.inclusions.length > 0 || proof.statement)
    throw new BadInput(`beside an export, ${path} must prove one weight or one table, and nothing else`);
  within(path, () => checkProof(network, proof));
  return table;
}

export async function verifyProofFile(network: Network, path: string): Promise<ProofReport> {
  const proof = await readProof(path);
  try {
    checkProof(network, proof);
  } catch (error) {
    if (!(error instanceof Discrepancy)) throw error;
    return { ok: false, proven: [], discrepancy: error.message };
  }
  const facts = proof.inclusions.flatMap(({ fact }) => fact ?? []);
  const [lines, weights] = [proof.statement?.lines ?? [], proof.weight ? [proof.weight] : []];
  return {
    ok: true,
    proven: [
      ...facts.map(describeFact),
      ...lines.map(describeLine),
      ...weights.map(describeWeight),
      ...proof.weightPages.slice(0, 1).map(describeTable),
    ],
  };
}
