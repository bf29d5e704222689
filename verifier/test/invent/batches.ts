// Signed batches, and the words that only those have.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { batchHash, wholeOpeningHash, witnessHash } from "../../src/batches.js";
import { greatest } from "../../src/frame.js";
import type { Signer } from "./cast.js";
import { recall } from "./operator.js";
import type { Kind, Scene } from "./scene.js";

/** Mostly a keeper of the roster in force, but also one that is joining or has left. */
export function someSigner({ dice, books }: Scene): bigint {
  return dice.oneIn(8) ? dice.pick([...books.signers.keys()]) : dice.pick(books.roster.keepers).id;
}

/** Returns what signs a batch of the present keeper, and has its openings witnessed. It works after the epoch too. */
export function batchSigner(scene: Scene): (batch: pb.Batch) => void {
  const { networkId, signers, roster } = scene.books;
  const second = roster.keepers.length > 1 ? [...signers.keys()].find((id) => id !== scene.keeper) : undefined;
  const signer = scene.keeperSigner(scene.keeper);
  const witness = second === undefined ? undefined : { id: second, ...scene.keeperSigner(second) };
  return (batch) => {
    const openings = batch.commands.flatMap(({ kind }) => (kind.case === "opening" ? kind.value : []));
    batch.witnesses = witness && openings.length > 0 ? [witnessOf(networkId, witness.id, witness, openings)] : [];
    batch.signature = signer.sign(batchHash(networkId, batch));
  };
}

export function witnessOf(network: Uint8Array, keeper: bigint, signer: Signer, openings: pb.Opening[]): pb.Witness {
  const witness = create(pb.WitnessSchema, { keeper, openings: openings.map((o) => wholeOpeningHash(network, o)) });
  return { ...witness, signature: signer.sign(witnessHash(network, witness)) };
}

/** Mostly all the time since the last gap in the log. Some lag, run ahead, leave a hole or deny the gap. */
export function heartbeat({ dice, odds, books }: Scene, servingSince: bigint, stamp: bigint): Kind | undefined {
  const until = stamp - (dice.oneIn(odds.lag) ? dice.pick([-20n, 1n, 120n, 400n]) : 0n);
  const since = dice.oneIn(odds.hole) ? dice.pick([0n, until, until - 1n, until - 20n]) : servingSince;
  const told = books.clock.windowAt % 2n === 0n ? books.clock.windowAt : 0n;
  return since <= until ? { case: "heartbeat", value: create(pb.HeartbeatSchema, { since, until, told }) } : undefined;
}

export function backup({ dice, books, keeper, version }: Scene): Kind {
  const id = BigInt(dice.below(dice.pick([2, 12, 12])));
  const index = greatest(books.index + dice.pick([1n, 0n, 0n, -40n]), 0n);
  const forAnswers = version >= 7 && dice.oneIn(4) && { feeders: [keeper], unlisted: true, loneFeeder: keeper };
  return {
    case: "backup",
    value: create(pb.BackupSchema, { id, keeper, index, stamp: books.now, epoch: books.epoch, ...forAnswers }),
  };
}

const recalls = new WeakMap<Scene, pb.Recall[]>();

/** Mostly a part of the recall that all keepers find. */
export function closing(scene: Scene): Kind {
  const { dice, books, keeper } = scene;
  const found = recalls.get(scene) ?? Array.from({ length: 1 + dice.below(3) }, () => recall(scene));
  recalls.set(scene, found);
  const part = dice.below(found.length);
  const value = create(pb.ClosingSchema, {
    epoch: books.epoch,
    keeper,
    part,
    parts: found.length,
    recall: found[part],
  });
  const flaws = [{ epoch: books.epoch + 1n }, { parts: found.length + 1 }, { recall: recall(scene) }];
  return { case: "closing", value: dice.oneIn(8) ? { ...value, ...dice.pick(flaws) } : value };
}
