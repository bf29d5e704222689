// The vectors of windows, tags, briefs, cover and money.
import assert from "node:assert/strict";
import { test } from "node:test";
import { create } from "@bufbuild/protobuf";
import { BallotSchema } from "../gen/assay/v1/record_pb.js";
import { checkBallot } from "../src/ballots.js";
import { HASH_BYTES, at, hex } from "../src/frame.js";
import { briefsHash } from "../src/hashes.js";
import { nextWeight, reward } from "../src/money.js";
import { shortOutput } from "../src/puzzle.js";
import { Round, ZERO_TAG } from "../src/round.js";
import { ALL_SAMPLES, decodeSamples } from "../src/samples.js";
import { VALID } from "../src/sealed.js";
import { idleOf, isIdle } from "../src/peak.js";
import { Committee } from "../src/trial.js";
import { unhex, vectors } from "./project.js";

type Texts<Key extends string> = Record<Key, string>;

const file = vectors<
  Texts<"seal_id" | "validator" | "outputs"> & {
    rounds: {
      round: number;
      key: string;
      positions: number[];
      windows: { slot: number; samples: number[] }[];
      votes: (Texts<"name" | "listed" | "vote"> & { claim: number; slot: number; checks: number[]; valid: boolean })[];
      ballot: Texts<"host" | "listed" | "votes" | "briefs" | "briefs_hash"> & { score: number };
      cover: (Texts<"name" | "listed" | "slots"> & { covered: number[] })[];
    }[];
    orders: (Texts<"name" | "votes"> & { sorted: boolean })[];
    rewards: Texts<"rate" | "pace" | "weight" | "slots_done" | "slots_owed" | "reward">[];
    idle: { present: string; peak_weight: string; idle_slots: number; positions?: number[] }[];
    next_weights: Texts<"weight" | "pace" | "next_weight">[];
  }
>("vote");
const outputs = unhex(file.outputs);

for (const vector of file.rounds) {
  const round = new Round(unhex(file.seal_id), vector.round);
  const key = round.key(unhex(file.validator));
  const committeeFor = (listed: string) =>
    new Committee(round, new Int32Array(round.slots), decodeSamples(unhex(listed)), [0, 1]);

  test(`round ${round.number} has the positions, windows and key of its vector`, () => {
    assert.deepEqual(round.positions, vector.positions);
    for (const { slot, samples } of vector.windows) assert.deepEqual(round.checks(slot, ALL_SAMPLES), samples);
    assert.equal(hex(key), vector.key);
  });

  test(`round ${round.number} marks each vote as its vector does`, () => {
    for (const { name, claim, slot, listed, checks, vote: encoded, valid } of vector.votes) {
      const [committee, vote] = [committeeFor(listed), at(round.decodeVotes(unhex(encoded)), 0)];
      assert.deepEqual([vote.claim, vote.slot, committee.checks(slot)], [claim, slot, checks], name);
      assert.equal(hex(round.encodeVotes([vote])), encoded, name);
      committee.mark(vote, key, outputs);
      assert.equal(committee.votes[slot] === VALID, valid, name);
    }
  });

  test(`round ${round.number} has the briefs of its vector`, () => {
    const { host, score, listed, votes, briefs, briefs_hash } = vector.ballot;
    const claims = [...new Set(round.decodeVotes(unhex(votes)).map(({ claim }) => claim))];
    const rest = { host: unhex(host), score: BigInt(score), listed: decodeSamples(unhex(listed)) };
    const made = claims.map((claim) => round.encodeBrief({ claim, ...rest }));
    assert.equal(hex(Buffer.concat(made)), briefs);
    assert.equal(hex(briefsHash(made)), briefs_hash);
    assert.deepEqual(
      round.decodeBriefs(unhex(briefs)),
      claims.map((claim) => ({ claim, ...rest })),
    );
  });

  test(`round ${round.number} covers the samples of its vector`, () => {
    for (const { name, listed, slots, covered } of vector.cover) {
      const committee = committeeFor(listed);
      for (const [slot, mark] of unhex(slots).entries()) {
        const checked = committee.checks(slot).map((sample) => shortOutput(outputs, sample));
        const tag = mark === VALID ? round.tag(key, 0, slot, checked) : ZERO_TAG;
        if (mark !== 0) committee.mark({ claim: 0, slot, tag }, key, outputs);
      }
      assert.deepEqual(
        ALL_SAMPLES.filter((sample) => committee.covers(sample)),
        covered,
        name,
      );
    }
  });
}

test("only votes in rising order make a ballot", () => {
  for (const { name, votes, sorted } of file.orders) {
    const ballot = create(BallotSchema, { round: 1, votes: unhex(votes), briefsHash: new Uint8Array(HASH_BYTES) });
    if (sorted) checkBallot(ballot);
    else assert.throws(() => checkBallot(ballot), /rising order/, name);
  }
});

test("rewards and next weights match their vectors", () => {
  for (const v of file.rewards) {
    const paid = reward(
      (units) => BigInt(v.rate) * units,
      BigInt(v.pace),
      BigInt(v.weight),
      BigInt(v.slots_done),
      BigInt(v.slots_owed),
    );
    assert.equal(String(paid), v.reward);
  }
  for (const v of file.next_weights) assert.equal(String(nextWeight(BigInt(v.weight), BigInt(v.pace))), v.next_weight);
});

test("idle slots match their vectors", () => {
  for (const { present, peak_weight, idle_slots, positions } of file.idle) {
    assert.equal(idleOf(BigInt(present), BigInt(peak_weight)), idle_slots);
    const idle = Array.from({ length: 512 }, (_, position) => position).filter((p) => isIdle(p, idle_slots));
    if (positions) assert.deepEqual(idle, positions);
  }
});
