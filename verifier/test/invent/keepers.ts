// Random shares and joins.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { shareMessage } from "../../src/hashes.js";
import type { Kind, Scene } from "./scene.js";

export function share(
  scene: Scene,
  purpose: pb.Purpose,
  stateHash: Uint8Array,
  attempt = scene.replay.summary.attempt,
): Kind {
  const { dice, books } = scene;
  const { generation, keepers } = books.roster;
  const keeper = scene.speaker(() => dice.pick(keepers).id);
  const value = create(pb.ShareSchema, { epoch: books.epoch, attempt, purpose, keeper, generation, stateHash });
  const group = scene.group(generation);
  const message = shareMessage(books.networkId, value);
  const sound = group.partial(keeper, message);
  value.partial = dice.oneIn(scene.odds.damage)
    ? dice.pick([group.partial(keeper, message, 1n), sound.subarray(1), sound.map(() => 0xff)])
    : sound;
  return { case: "share", value };
}

/** Mostly a join for the next roster, by any of its keepers. */
export function join(scene: Scene): Kind {
  const { dice, books } = scene;
  const { generation, keepers } = books.nextRoster?.keepers.length ? books.nextRoster : books.roster;
  const value = {
    keeper: scene.speaker(() => dice.pick(keepers).id),
    generation: dice.oneIn(6) ? generation + 1n : generation,
  };
  return { case: "join", value: create(pb.JoinSchema, value) };
}

/** Mostly a keeper's word for the open epoch. It throws no dice, so that it leaves the rest of a log as it is. */
export function backlog({ books }: Scene): Kind {
  const keeper = books.index % 5n === 0n ? 99n : (books.roster.keepers[0]?.id ?? 0n);
  const epoch = books.index % 7n === 0n ? books.epoch - 1n : books.epoch;
  return { case: "backlog", value: create(pb.BacklogSchema, { epoch, keeper }) };
}
