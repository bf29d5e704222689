// Random ballots, rulings and calls under today's rules.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { briefsHashOf } from "../../src/ballots.js";
import type { Court } from "../../src/court.js";
import { at, same } from "../../src/frame.js";
import { ballotHash } from "../../src/hashes.js";
import { MAX_VOTES } from "../../src/limits.js";
import { SAMPLES, jobOf, shortOutput, shortRunner } from "../../src/puzzle.js";
import { ZERO_TAG, type Vote } from "../../src/round.js";
import { ALL_SAMPLES, encodeSamples } from "../../src/samples.js";
import type { Trial } from "../../src/trial.js";
import { FLOOD_VOTES } from "./hosts.js";
import type { Kind, Scene } from "./scene.js";

const rightOutputs = new WeakMap<pb.Claim, Uint8Array[]>();

function rightOutputsOf({ sealed: { books, seal } }: Court, { claim }: Trial): Uint8Array[] {
  const job = jobOf(books.networkId, books.epoch, seal.challenge, claim.host);
  const outputs =
    rightOutputs.get(claim) ?? ALL_SAMPLES.map(shortRunner(books.puzzleOf(claim), job, { ...claim, sealId: seal.id }));
  rightOutputs.set(claim, outputs);
  return outputs;
}

/** Whether a claim that keepers have yet to decide has a wrong sample which nothing covers. */
export function hasUnfoundFake(court: Court): boolean {
  return court.trials.some((trial) => {
    const { opened, isOwed, uncovered } = trial;
    return (
      opened &&
      isOwed &&
      uncovered.some((s) => !same(at(rightOutputsOf(court, trial), s), shortOutput(opened.outputs, s)))
    );
  });
}

export function ballot(scene: Scene, court: Court): Extract<Kind, { case: "ballot" }> {
  const { dice, books, odds } = scene;
  const { table, seal } = court.sealed;
  const row = dice.below(table.rows.length);
  const { key, offset, weight } = at(table.rows, row);
  const called = court.trials.some((trial) => trial.second);
  const { round, draw } = at(court.rounds, dice.oneIn(called ? 2 : 15) ? court.rounds.length - 1 : 0);
  const tagKey = round.key(key);
  const votes = new Map<number, Vote>();
  const add = (vote: Vote) => votes.set(vote.claim * round.slots + vote.slot, vote);

  for (const trial of court.trials.filter(() => !dice.oneIn(5))) {
    const { index: claim, opened } = trial;
    const committee = round.number === 1 ? trial.first : trial.second;
    if (!committee && !dice.oneIn(10)) continue;
    const lie = dice.oneIn(odds.lie) ? dice.pick(["zero", "copy", "copy", "junk", "some junk"]) : "none";
    const right = rightOutputsOf(court, trial);
    const outputOf = (sample: number) =>
      lie === "copy" && opened ? shortOutput(opened.outputs, sample) : at(right, sample);
    (committee?.rows ?? draw.committee(claim)).forEach((holder, slot) => {
      if (holder !== row) return;
      const zero = lie === "zero" || (lie === "none" && trial.isFalse);
      const junk = lie === "junk" || (lie === "some junk" && dice.oneIn(4));
      const outputs = junk ? [dice.bytes()] : (committee?.checks(slot) ?? []).map(outputOf);
      add({ claim, slot, tag: zero ? ZERO_TAG : round.tag(tagKey, claim, slot, outputs) });
    });
  }
  const stray = (claim: number, slot: number) =>
    add({ claim, slot, tag: dice.pick([ZERO_TAG, ZERO_TAG.map(() => 1)]) });
  if (votes.size === 0 || dice.oneIn(6)) stray(dice.below(court.trials.length + 1), dice.below(round.slots));
  if (dice.oneIn(odds.flood)) for (let place = 0; place < FLOOD_VOTES; place++) stray(court.trials.length + place, 0);

  const sorted = [...votes].sort(([a], [b]) => a - b).map(([, vote]) => vote);
  const value = create(pb.BallotSchema, { epoch: books.epoch, round: round.number, sealId: seal.id, validator: key });
  value.seat = create(pb.SeatSchema, { offset, weight });
  const cast = sorted.slice(0, MAX_VOTES);
  value.votes = round.encodeVotes(cast);
  // Now and then it was made some entries ago, and a call may have overtaken it.
  const madeBefore = books.index + 1n - BigInt(Math.max(0, at(dice.bytes(), 0) - 224));
  value.briefsHash = briefsHashOf(court, round, [...new Set(cast.map(({ claim }) => claim))], madeBefore);
  value.signature = scene.signer(key).sign(ballotHash(books.networkId, value));
  return { case: "ballot", value };
}

/** Mostly a keeper of the roster. */
function someKeeper(scene: Scene): bigint {
  const { dice, books } = scene;
  return scene.speaker(() => (dice.oneIn(10) ? 1n : dice.pick(books.roster.keepers).id));
}

/** With `mayBeFalse`, some get one sample the other way round. */
export function ruling(scene: Scene, court: Court, mayBeFalse = false): Kind | undefined {
  const { dice, books, odds } = scene;
  const trial = dice.pick(court.trials);
  const { opened, uncovered } = trial;
  if (!opened) return undefined;
  const everything = court.isOver(2) || dice.oneIn(odds.rerun);
  const samples = everything
    ? dice.pick([uncovered, ALL_SAMPLES])
    : dice.pick([
        trial.first.spot,
        trial.first.spot,
        [0],
        uncovered.slice(0, 6),
        [...trial.disputes.keys()],
        [dice.below(SAMPLES)],
      ]);
  const right = rightOutputsOf(court, trial);
  const misjudged = mayBeFalse && dice.oneIn(3) ? samples[dice.below(2)] : undefined;
  const isRight = (sample: number) => same(at(right, sample), shortOutput(opened.outputs, sample));
  const wrong = samples.filter((sample) => isRight(sample) === (sample === misjudged));
  const clean = encodeSamples(samples.filter((sample) => !wrong.includes(sample)));
  const value = create(pb.RulingSchema, { epoch: books.epoch, claim: trial.index, keeper: someKeeper(scene), clean });
  if (books.rules >= 4 && dice.oneIn(4)) {
    return { case: "ruling", value: { ...value, clean: encodeSamples([]), givesUp: true } };
  }
  if (wrong.length === 0) return { case: "ruling", value };
  return { case: "ruling", value: { ...value, wrong: true, sample: dice.oneIn(4) ? dice.pick(wrong) : at(wrong, 0) } };
}

export function call(scene: Scene, court: Court): Kind {
  const { dice, books } = scene;
  const claims = Array.from({ length: 1 + dice.below(4) }, () => dice.below(court.trials.length));
  return { case: "call", value: create(pb.CallSchema, { epoch: books.epoch, keeper: someKeeper(scene), claims }) };
}
