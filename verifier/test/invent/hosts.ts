// Random claims, openings and goodbyes.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { MAIN } from "../../src/classes.js";
import { saltOf } from "../../src/compact.js";
import { MOST_FAILED } from "../../src/court.js";
import { EMPTY, at, hex, sha256 } from "../../src/frame.js";
import * as hashes from "../../src/hashes.js";
import { OUTPUT_BYTES, SHORT_BYTES, hasFailed, jobOf, picksOf, shortOutput, unitOutput } from "../../src/puzzle.js";
import { briefOf, hashBrief } from "../../src/rules2/briefs.js";
import { ALL_SAMPLES } from "../../src/samples.js";
import type { Sealed } from "../../src/sealed.js";
import type { Signer } from "./cast.js";
import type { Kind, Scene } from "./scene.js";
import { compactWork, wideWork } from "./work.js";

const MS_PER_UNIT = 25;
/** Under rules 5 a work phase can last minutes, and scores to match would take long to make. */
const LONGEST_WORK_MS = 4000;
/** Two ballots of this many refused votes pass the limit on them. */
export const FLOOD_VOTES = 2100;

/** Scores tend to rise through the phase, so that claims are replaced. */
export function claim({ dice, books, replay, works, odds }: Scene, host: Signer, luck: number, name = MAIN): Kind {
  const { epoch, networkId } = books;
  const puzzle = books.puzzleOf({ class: books.classes.some((own) => own.name === name) ? name : MAIN });
  const { challenge, workAt } = replay.summary;
  const job = jobOf(networkId, epoch, challenge, host.key);
  const workedMs = Math.min(Number(books.now - workAt), books.rules < 5 ? Infinity : LONGEST_WORK_MS);
  const score = 1 + luck + Math.floor(workedMs / MS_PER_UNIT / puzzle.cost);
  const wrongOdds = dice.oneIn(odds.padding) ? dice.pick([2, 25]) : 0;
  const outputs = Array.from({ length: score }, (_, unit) => {
    const right = unitOutput(puzzle, job, unit);
    if (!wrongOdds || !dice.oneIn(wrongOdds)) return right;
    // Rules 3 do not see a fault that comes after the short output.
    return Buffer.concat([right.subarray(0, unit % 3 === 0 ? SHORT_BYTES : 0), dice.bytes()], OUTPUT_BYTES);
  });
  const wide = books.rules < 3 || replay.summary.wideOpenings;
  const work = wide ? wideWork(outputs) : compactWork(saltOf(networkId, epoch, host.key), outputs);
  const value = create(pb.ClaimSchema, {
    epoch,
    challenge,
    host: host.key,
    score: BigInt(score),
    root: work.root,
    class: name,
  });
  works.set(hex(value.root), work);
  value.signature = host.sign(hashes.claimHash(networkId, value));
  return { case: "claim", value };
}

export function opening(scene: Scene, { selection, seal }: Sealed): Kind | undefined {
  const index = scene.dice.below(selection.claims.length);
  const { epoch, host, score, root } = at(selection.claims, index);
  const work = scene.works.get(hex(root));
  if (!work) return undefined;
  const { outputs, proof } = work.open(picksOf(seal.id, host, score));
  const puzzle = scene.books.puzzleOf(at(selection.claims, index));
  if (ALL_SAMPLES.filter((sample) => hasFailed(puzzle, shortOutput(outputs, sample))).length > MOST_FAILED)
    return undefined;
  const value = create(pb.OpeningSchema, { epoch, sealId: seal.id, host, score, root, outputs, proof });
  value.signature = scene.signer(host).sign(hashes.openingHash(scene.books.networkId, value));
  if (scene.version >= 3) return { case: "opening", value: { ...value, proofDigest: sha256(proof) } };
  scene.openings.set(hex(host), value);
  scene.briefHashes.set(hex(host), hashBrief(briefOf(index, host, score, outputs)));
  return { case: "opening", value: scene.pruned ? { ...value, outputs: EMPTY, proof: EMPTY } : value };
}

export function goodbye({ dice, books, hosts }: Scene): Kind {
  const host = dice.pick(hosts);
  const value = create(pb.GoodbyeSchema, { epoch: books.epoch, host: host.key });
  value.signature = host.sign(hashes.goodbyeHash(books.networkId, value));
  return { case: "goodbye", value };
}
