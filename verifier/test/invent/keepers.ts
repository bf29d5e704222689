// Random commands of keepers.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import type { Court } from "../../src/court.js";
import { hex } from "../../src/frame.js";
import { shareMessage } from "../../src/hashes.js";
import { openedOutput } from "../../src/puzzle.js";
import { samplesOf } from "../../src/rulings.js";
import type { Kind, Scene } from "./scene.js";

export function share(scene: Scene, purpose: pb.Purpose, stateHash: Uint8Array): Kind {
  const { dice, books, replay } = scene;
  const { generation, keepers } = books.roster;
  const keeper = dice.pick(keepers).id;
  const { attempt } = replay.summary;
  const value = create(pb.ShareSchema, { epoch: books.epoch, attempt, purpose, keeper, generation, stateHash });
  const group = scene.group(generation);
  const message = shareMessage(books.networkId, value);
  const sound = group.partial(keeper, message);
  value.partial = dice.oneIn(scene.odds.damage)
    ? dice.pick([group.partial(keeper, message, 1n), sound.subarray(1), sound.map(() => 0xff)])
    : sound;
  return { case: "share", value };
}

export function ruling(scene: Scene, court: Court): Kind | undefined {
  const { dice, books } = scene;
  const trial = dice.pick(court.trials);
  const opened = trial.opened && scene.openings.get(hex(trial.opened.host));
  if (!opened) return undefined;
  const scope = dice.pick([pb.Scope.SPOT, pb.Scope.SAMPLE, pb.Scope.SAMPLE, pb.Scope.ALL]);
  const sample = scope === pb.Scope.SAMPLE ? dice.pick([...trial.disputes.keys(), dice.below(3)]) : 0;
  const keeper = dice.oneIn(10) ? 1n : dice.pick(books.roster.keepers).id;
  const clean = create(pb.RulingSchema, { epoch: books.epoch, claim: trial.index, keeper, scope, sample });
  let wrong = scene.rerun(trial, ...samplesOf(clean));
  if (scene.pruned && dice.oneIn(2 * scene.odds.lie)) {
    wrong = wrong ? undefined : { sample, right: dice.bytes().subarray(0, 16) };
  }
  if (!wrong) return { case: "ruling", value: clean };
  const outputs = { rightOutput: wrong.right, openedOutput: openedOutput(opened.outputs, wrong.sample) };
  return { case: "ruling", value: { ...clean, wrong: true, sample: wrong.sample, ...outputs } };
}
