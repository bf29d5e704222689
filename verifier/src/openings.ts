// Checks the proof of an opening in an export, or finds that it was left out.
import type { Opening } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { provesCompactRoot, saltOf } from "./compact.js";
import { BadInput, demand } from "./errors.js";
import { HASH_BYTES, hex, same, sha256 } from "./frame.js";
import { OUTPUT_BYTES, SAMPLES, SHORT_BYTES } from "./puzzle.js";
import { provesWideRoot } from "./wide.js";

/** Whether an opening's outputs have the size of the wide layout. */
export function isWide({ outputs }: Opening): boolean {
  return outputs.length === SAMPLES * OUTPUT_BYTES;
}

/** `version` is that of the opening's batch. */
export function checkProof(books: Books, version: number, opening: Opening, mayBePruned: boolean): void {
  const { epoch, host, outputs, proof, proofDigest } = opening;
  const hasDigest = version >= 3;
  demand(proofDigest.length === (hasDigest ? HASH_BYTES : 0), `its proof's digest has ${proofDigest.length} bytes`);
  const compact = hasDigest && outputs.length === SAMPLES * SHORT_BYTES;
  demand(
    compact || (version < 5 && isWide(opening)) || (!hasDigest && outputs.length === 0),
    `it has ${outputs.length} bytes of outputs`,
  );
  // One that came after its epoch had settled counts for nothing, and its proof is not kept.
  if (hasDigest && epoch < books.epoch && proof.length === 0) return;

  const proves = compact ? provesCompactRoot(saltOf(books.networkId, epoch, host), opening) : provesWideRoot(opening);
  const digestFits = same(sha256(proof), proofDigest);
  // A small claim whose units are all picked has an empty proof of its own.
  const pruned = proof.length === 0 && !(hasDigest ? digestFits : proves);
  if (pruned && !mayBePruned) throw new BadInput("it was exported without openings: give --without-openings");
  if (pruned) return;
  demand(proves, `its proof does not lead to the root of host ${hex(host)}`);
  demand(!hasDigest || digestFits, "its proof does not have the logged digest");
}
