// Random commands of hosts.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { briefHashOf } from "../../src/ballots.js";
import type { Court } from "../../src/court.js";
import { EMPTY, at, hex } from "../../src/frame.js";
import * as hashes from "../../src/hashes.js";
import { SAMPLES, briefOf, checkOf, hashBrief, jobOf, picksOf, unitOutput } from "../../src/puzzle.js";
import type { Trial } from "../../src/trial.js";
import { Work, type Signer } from "./cast.js";
import type { Kind, Scene } from "./scene.js";

const MS_PER_UNIT = 25;
/** Two ballots of this many refused votes pass the limit on them. */
const FLOOD_VOTES = 2100;

/** Scores tend to rise through the phase, so that claims are replaced. */
export function claim({ dice, books, replay, works, odds }: Scene, host: Signer, luck: number): Kind {
  const { epoch, params, networkId } = books;
  const { challenge, workAt } = replay.summary;
  const job = jobOf(networkId, epoch, challenge, host.key);
  const score = 1 + luck + Math.floor(Number(books.now - workAt) / MS_PER_UNIT / params.cost);
  const wrongOdds = dice.oneIn(odds.padding) ? dice.pick([2, 25]) : 0;
  const output = (unit: number) =>
    wrongOdds && dice.oneIn(wrongOdds) ? dice.bytes().subarray(0, 16) : unitOutput(params, job, unit);
  const work = new Work(Array.from({ length: score }, (_, unit) => output(unit)));
  const value = create(pb.ClaimSchema, { epoch, challenge, host: host.key, score: BigInt(score), root: work.root });
  works.set(hex(value.root), work);
  value.signature = host.sign(hashes.claimHash(networkId, value));
  return { case: "claim", value };
}

export function opening(scene: Scene, { trials, seal }: Court): Kind | undefined {
  const trial = scene.dice.pick(trials);
  const { epoch, host, score, root } = trial.claim;
  const work = scene.works.get(hex(root));
  if (!work) return undefined;
  const picks = picksOf(seal.id, host, score);
  const outputs = Buffer.concat(picks.map((unit) => at(work.outputs, unit)));
  const proof = work.prove(picks);
  const value = create(pb.OpeningSchema, { epoch, sealId: seal.id, host, score, root, outputs, proof });
  value.signature = scene.signer(host).sign(hashes.openingHash(scene.books.networkId, value));
  scene.openings.set(hex(host), value);
  scene.briefHashes.set(hex(host), hashBrief(briefOf(trial.index, host, score, outputs)));
  return { case: "opening", value: scene.pruned ? { ...value, outputs: EMPTY, proof: EMPTY } : value };
}

const honestChoices = new WeakMap<Trial, number>();

function honestChoice(scene: Scene, trial: Trial): number {
  if (!trial.opened) return 0;
  const choice = honestChoices.get(trial) ?? (scene.rerun(trial, 0, SAMPLES)?.sample ?? -1) + 1;
  honestChoices.set(trial, choice);
  return choice;
}

export function ballot(scene: Scene, court: Court): Kind {
  const { dice, books, odds } = scene;
  const { key, offset, weight } = dice.pick(court.table.rows);
  const round = dice.oneIn(court.isOver(1) ? 5 : 3) === court.isOver(1) ? 1 : 2;
  const seat = { offset, weight };
  const value = create(pb.BallotSchema, { epoch: books.epoch, round, sealId: court.seal.id, validator: key, seat });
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

export function goodbye({ dice, books, hosts }: Scene): Kind {
  const host = dice.pick(hosts);
  const value = create(pb.GoodbyeSchema, { epoch: books.epoch, host: host.key });
  value.signature = host.sign(hashes.goodbyeHash(books.networkId, value));
  return { case: "goodbye", value };
}
