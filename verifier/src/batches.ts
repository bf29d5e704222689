// Who may sign a batch, and what keepers skip. A skipped entry is no part of the record, so no export has one.
import { create, toBinary } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { EMPTY, H, hex, list } from "./frame.js";
import { openingHash } from "./hashes.js";

export const SIGNED_BATCHES = 5;
const MAX_OPENINGS = 512;

/** The key of each of an epoch's signers, by ID. */
type Signers = ReadonlyMap<bigint, Uint8Array>;

export function batchHash(network: Uint8Array, batch: pb.Batch): Uint8Array {
  const commands = batch.commands.map(({ kind }) =>
    create(pb.CommandSchema, {
      kind: kind.case === "opening" ? { ...kind, value: { ...kind.value, proof: EMPTY } } : kind,
    }),
  );
  const signed = { ...batch, commands, signature: EMPTY };
  return H("batch", network, toBinary(pb.BatchSchema, signed, { writeUnknownFields: false }));
}

export function wholeOpeningHash(network: Uint8Array, o: pb.Opening): Uint8Array {
  return H("whole-opening", openingHash(network, o), o.signer, o.signature, o.outputs, o.proofDigest);
}

export function witnessHash(network: Uint8Array, { keeper, openings }: pb.Witness): Uint8Array {
  const hashes = list(openings, (hash) => hash);
  return H("witness", network, keeper, hashes);
}

/** `stopped` says that an epoch of earlier rules has had a signed batch. */
export function checkBatch({ rules, networkId, signers, roster }: Books, batch: pb.Batch, stopped: boolean): void {
  if (batch.version < SIGNED_BATCHES) {
    demand(rules < SIGNED_BATCHES && !stopped, `its batch has version ${batch.version}`);
    demand(batch.signature.length + batch.witnesses.length === 0, "its batch has a field of version 5");
    return;
  }
  demand(batch.version <= Math.max(rules, SIGNED_BATCHES), `its batch has version ${batch.version}`);
  demand(isSigned(signers, batch, batchHash(networkId, batch)), `its batch is not signed by keeper ${batch.keeper}`);
  const openings = batch.commands.filter(({ kind }) => kind.case === "opening").length;
  demand(openings <= MAX_OPENINGS, `its batch has ${openings} openings`);
  checkWords(networkId, signers, roster.keepers.length, batch);
}

/** Checks that a batch speaks for no other keeper, and that another has checked its openings. */
function checkWords(network: Uint8Array, signers: Signers, keepers: number, batch: pb.Batch): void {
  for (const witness of batch.witnesses) {
    const sound = witness.keeper !== batch.keeper && isSigned(signers, witness, witnessHash(network, witness));
    demand(sound, `its witness is not signed by a second keeper`);
  }
  const witnessed = new Set(batch.witnesses.flatMap(({ openings }) => openings.map(hex)));
  for (const [i, { kind }] of batch.commands.entries()) {
    const named = kind.value && "keeper" in kind.value ? kind.value.keeper : batch.keeper;
    demand(named === batch.keeper, `command ${i} (${kind.case}): keeper ${batch.keeper} speaks for keeper ${named}`);
    if (kind.case !== "opening" || keepers === 1) continue;
    demand(witnessed.has(hex(wholeOpeningHash(network, kind.value))), `command ${i} (opening): it has no witness`);
  }
}

function isSigned(signers: Signers, { keeper, signature }: pb.Batch | pb.Witness, hash: Uint8Array): boolean {
  return signedBy(SIGNED_BATCHES, signers.get(keeper) ?? EMPTY, hash, signature);
}
