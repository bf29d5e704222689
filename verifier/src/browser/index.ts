// The package assay-proof: checks the proof of a weight, in a browser or in Node.
import { demand, reason } from "../errors.js";
import { hex } from "../frame.js";
import { networkId } from "../network.js";
import { checkWeight, isOwn } from "../weight-proof.js";
import { readNetwork, readProof } from "./json.js";

/** What a majority of keepers have signed about one key. Keys and hashes are in hex, and empty if there is none. */
export interface ProvenWeight {
  /** The network's ID. */
  network: string;
  /** The epoch whose settlement left the weight, and when that was, in Unix milliseconds. */
  epoch: bigint;
  stamp: bigint;
  /** The hash of the next epoch's weight table. */
  tableHash: string;
  /** No bond stands behind the weight. */
  shadow: boolean;
  key: string;
  /** Its voting weight in the next epoch. It is 0 for a key with no row. */
  weight: bigint;
  row?: ProvenRow;
}

export interface ProvenRow {
  name: string;
  owner: string;
  /** The key that signs for it, if that is no longer its first. */
  signer: string;
  /** Its accepted score, for a work phase of `class.workMs`. */
  pace: bigint;
  /** The main class has an empty name. Weights and paces compare only within a class. */
  class: { name: string; totalWeight: bigint; puzzle: string; cost: number; workMs: bigint; trial: boolean };
}

function parse(json: string | object, what: string): unknown {
  try {
    return typeof json === "string" ? JSON.parse(json.replace(/^\ufeff/, "")) : json;
  } catch (error) {
    throw new Error(`${what} is no JSON: ${reason(error)}`, { cause: error });
  }
}

/**
 * Checks a proof against a network file of any age, each as JSON text or parsed. It calls nobody, and throws an Error
 * unless the proof is valid. Check that the result's `key` and `epoch` are those that you asked for.
 */
export function verifyWeight(networkFile: string | object, proofFile: string | object): ProvenWeight {
  const network = readNetwork(parse(networkFile, "the network file"), "network");
  const { version, weight: proof } = readProof(parse(proofFile, "the proof"), "proof");
  demand(version === 1, `the proof has version ${version}, not 1`);
  const [id, head, own] = [networkId(network), proof?.table?.head, proof?.table?.head?.classes[0]];
  demand(proof && head && own, "it is no proof of a weight");
  checkWeight(id, network.groupKey, proof);

  const [{ epoch, stamp, shadow }, { key, row }] = [head, proof];
  const proven = { network: hex(id), epoch, stamp, tableHash: hex(head.tableHash), shadow, key: hex(key) };
  if (!row || !isOwn(row)) return { ...proven, weight: 0n };
  const { name, pace, weight } = row;
  return { ...proven, weight, row: { name, owner: hex(row.owner), signer: hex(row.signer), pace, class: own } };
}
