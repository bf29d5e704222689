// Random ballots and rulings under rules 1 and 2.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { hex } from "../../src/frame.js";
import * as hashes from "../../src/hashes.js";
import { SAMPLES, jobOf } from "../../src/puzzle.js";
import { briefHashOf } from "../../src/rules2/ballots.js";
import { checkOf, firstWrong, openedOutput } from "../../src/rules2/briefs.js";
import type { Court } from "../../src/rules2/court.js";
import { samplesOf } from "../../src/rules2/rulings.js";
import type { Trial } from "../../src/rules2/trial.js";
import { FLOOD_VOTES } from "./hosts.js";
import type { Kind, Scene } from "./scene.js";

/** The first wrong sample of an opened claim in the given range. */
function rerun({ books, openings }: Scene, { claim }: Trial, from: number, to: number) {
  const whole = openings.get(hex(claim.host));
  return (
    whole && firstWrong(books.params, jobOf(books.networkId, books.epoch, claim.challenge, claim.host), whole, from, to)
  );
}

const honestChoices = new WeakMap<Trial, number>();

function honestChoice(scene: Scene, trial: Trial): number {
  if (!trial.opened) return 0;
  const choice = honestChoices.get(trial) ?? (rerun(scene, trial, 0, SAMPLES)?.sample ?? -1) + 1;
  honestChoices.set(trial, choice);
  return choice;
}

export function ballot(scene: Scene, court: Court): Kind {
  const { dice, books, odds } = scene;
  const { table, seal, deadlines } = court.sealed;
  const { key, offset, weight } = dice.pick(table.rows);
  const round = dice.oneIn(deadlines.isOver(1) ? 5 : 3) === deadlines.isOver(1) ? 1 : 2;
  const seat = { offset, weight };
  const value = create(pb.BallotSchema, { epoch: books.epoch, round, sealId: seal.id, validator: key, seat });
  const vote = (claim: number, choice: number) => {
    value.claims.push(BigInt(claim));
    value.choices.push(BigInt(choice));
  };
  for (let votes = 1 + dice.below(2 * court.trials.length); votes > 0; votes--) {
    const trial = dice.pick(court.trials);
    vote(trial.index, dice.oneIn(odds.lie) ? dice.pick([0, 1, 1, 1, 2, 20, 128, 129]) : honestChoice(scene, trial));
  }
  if (dice.oneIn(odds.flood)) while (value.claims.length < FLOOD_VOTES) vote(court.trials.length, 0);

  const briefs = value.claims.map((claim) => briefHashOf(court, claim));
  if (dice.oneIn(12)) briefs[dice.below(briefs.length)] = dice.bytes();
  if (scene.version === 1) value.checks = briefs.map(checkOf);
  else value.briefsHash = hashes.briefsHash(briefs);
  value.signature = scene.signer(key).sign(hashes.ballotHash(books.networkId, value));
  return { case: "ballot", value };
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
  let wrong = rerun(scene, trial, ...samplesOf(clean));
  if (scene.pruned && dice.oneIn(2 * scene.odds.lie)) {
    wrong = wrong ? undefined : { sample, right: dice.bytes().subarray(0, 16) };
  }
  if (!wrong) return { case: "ruling", value: clean };
  const outputs = { rightOutput: wrong.right, openedOutput: openedOutput(opened.outputs, wrong.sample) };
  return { case: "ruling", value: { ...clean, wrong: true, sample: wrong.sample, ...outputs } };
}
