// The vectors of the hashes, the puzzle, the draw and the signatures.
import assert from "node:assert/strict";
import { test } from "node:test";
import { fromJson, type DescMessage, type JsonValue, type MessageShape } from "@bufbuild/protobuf";
import { JointKeySchema } from "../gen/assay/v1/operator_pb.js";
import * as pb from "../gen/assay/v1/record_pb.js";
import { batchHash, wholeOpeningHash, witnessHash } from "../src/batches.js";
import { blsSignedBy } from "../src/bls.js";
import { provesCompactRoot, saltOf } from "../src/compact.js";
import { Draw, Table } from "../src/draw.js";
import { isUsableKey, signedBy } from "../src/ed25519.js";
import { Discrepancy } from "../src/errors.js";
import { EMPTY, H, at, hex, same } from "../src/frame.js";
import * as hashes from "../src/hashes.js";
import { jointKey, memberHash } from "../src/joint.js";
import { SAMPLES, jobOf, picksOf, shortOutput, shortRunner, unitOutput } from "../src/puzzle.js";
import { amountsHash } from "../src/roles.js";
import { NO_BRIEF, briefOf, checkOf, firstWrong, hashBrief } from "../src/rules2/briefs.js";
import { ALL_SAMPLES } from "../src/samples.js";
import { provesWideRoot } from "../src/wide.js";
import { unhex, vectors } from "./project.js";

test("every hash and the brief of rules 2 match their vectors", () => {
  const file = vectors<{
    network: string;
    hashes: { kind: string; message: JsonValue; hash: string }[];
    brief: Record<"claim" | "score" | "check", number> &
      Record<"host" | "outputs" | "brief" | "hash" | "briefs_hash", string>;
  }>("protocol");
  const network = unhex(file.network);
  const of =
    <Desc extends DescMessage>(schema: Desc, hash: (network: Uint8Array, m: MessageShape<Desc>) => Uint8Array) =>
    (json: JsonValue) =>
      hash(network, fromJson(schema, json));
  const kinds: Record<string, (json: JsonValue) => Uint8Array> = {
    network: of(pb.NetworkSchema, (_, m) => hashes.networkId(m)),
    claim: of(pb.ClaimSchema, hashes.claimHash),
    opening: of(pb.OpeningSchema, hashes.openingHash),
    ballot: of(pb.BallotSchema, hashes.ballotHash),
    goodbye: of(pb.GoodbyeSchema, hashes.goodbyeHash),
    "ordered-roster": of(pb.RosterSchema, hashes.orderedRosterHash),
    "in-force": of(pb.RosterSchema, hashes.inForceHash),
    consent: of(pb.ConsentSchema, hashes.consentHash),
    approval: of(pb.ConsentSchema, hashes.approvalHash),
    "owner-order": of(pb.OwnerOrderSchema, hashes.ownerOrderHash),
    succession: of(pb.SuccessionSchema, (n, m) => hashes.successionHash(n, 2, m.key)),
    appointment: of(pb.SuccessionSchema, (n, m) => hashes.appointmentHash(n, m.key)),
    recovered: of(pb.SuccessionSchema, (n, m) => hashes.recoveredHash(hashes.successionHash(n, 2, m.key))),
    countersignature: of(pb.OrderSchema, (n, m) => hashes.countersignedHash(hashes.orderHash(n, m))),
    prepared: of(pb.RosterSchema, hashes.preparedHash),
    "prepared-dealing": of(pb.OrderSchema, (n, m) => hashes.preparedHash(n, m.roster ?? assert.fail(), m.dealing)),
    "joint-signature": of(JointKeySchema, (n, m) => memberHash(jointKey(m.threshold, m.members), n)),
    instruction: of(pb.InstructionSchema, hashes.instructionHash),
    enrolment: of(pb.EnrolmentSchema, hashes.enrolmentHash),
    batch: of(pb.BatchSchema, batchHash),
    "whole-opening": of(pb.OpeningSchema, wholeOpeningHash),
    witness: of(pb.WitnessSchema, witnessHash),
    receipt: of(pb.ReceiptSchema, hashes.receiptHash),
    params: of(pb.ParamsSchema, (_, m) => hashes.paramsHash(m)),
    roster: of(pb.RosterSchema, (_, m) => hashes.rosterHash(m)),
    amounts: of(pb.OrderSchema, (_, m) => amountsHash(m)),
    order: of(pb.OrderSchema, hashes.orderHash),
    checkpoint: of(pb.CheckpointSchema, (_, m) => hashes.checkpointHash(m)),
    claims: of(pb.ClaimSchema, (_, m) => hashes.claimsHash([m])),
    snapshot: of(pb.SealSchema, hashes.snapshotHash),
    seal: of(pb.SealSchema, hashes.sealId),
    beacon: of(pb.ShareSchema, hashes.shareMessage),
    fact: of(pb.FactSchema, hashes.factHash),
    "fact-chain": of(pb.FactSchema, (n, m) => hashes.chainFact(n, n, m)),
    payout: of(pb.PayoutSchema, (n, m) => hashes.chainPayout(EMPTY, n, m)),
  };
  assert.deepEqual(new Set(file.hashes.map(({ kind }) => kind)), new Set(Object.keys(kinds)));
  for (const { kind, message, hash } of file.hashes) assert.equal(hex(kinds[kind]?.(message) ?? EMPTY), hash, kind);

  const { claim, host, score, outputs, brief, check, hash, briefs_hash } = file.brief;
  assert.equal(hex(briefOf(claim, unhex(host), BigInt(score), unhex(outputs))), brief);
  assert.equal(hex(hashBrief(unhex(brief))), hash);
  assert.equal(checkOf(unhex(hash)), check);
  assert.equal(hex(hashes.briefsHash([unhex(hash), NO_BRIEF])), briefs_hash);
});

type SignatureCase = Record<"name" | "key" | "message" | "signature", string> &
  Record<"usable" | "valid" | "valid_under_rules_1", boolean>;

for (const vector of vectors<{ cases: SignatureCase[] }>("signature").cases) {
  test(`both Ed25519 rules match their vector: ${vector.name}`, () => {
    const signed = [unhex(vector.key), unhex(vector.message), unhex(vector.signature)] as const;
    assert.equal(isUsableKey(unhex(vector.key)), vector.usable);
    assert.equal(signedBy(2, ...signed), vector.valid);
    assert.equal(signedBy(1, ...signed), vector.valid_under_rules_1);
  });
}

type OpeningCase = Record<"name" | "root" | "outputs" | "proof", string> & {
  score: number;
  valid: boolean;
  first_wrong?: number;
};

test("units, picks and openings match their vectors", () => {
  const file = vectors<
    Record<"network" | "challenge" | "host" | "seal_id" | "job" | "salt", string> & {
      epoch: number;
      units: { kind: string; cost: number; unit: number; output: string }[];
      picks: { score: number; picks: number[] }[];
      openings: OpeningCase[];
      compact_openings: OpeningCase[];
    }
  >("puzzle");
  const [sealId, host] = [unhex(file.seal_id), unhex(file.host)];
  const job = jobOf(unhex(file.network), BigInt(file.epoch), unhex(file.challenge), host);
  assert.equal(hex(job), file.job);
  for (const { kind, cost, unit, output } of file.units) {
    assert.equal(hex(unitOutput({ puzzle: kind, cost }, job, unit)), output);
  }
  for (const { score, picks } of file.picks) assert.deepEqual(picksOf(sealId, host, BigInt(score)), picks);
  const salt = saltOf(unhex(file.network), BigInt(file.epoch), host);
  assert.equal(hex(salt), file.salt);
  const puzzle = { puzzle: "sha256-chain", cost: 1 };
  const openedIn = (o: OpeningCase) => {
    return {
      sealId,
      host,
      score: BigInt(o.score),
      root: unhex(o.root),
      outputs: unhex(o.outputs),
      proof: unhex(o.proof),
    };
  };
  for (const o of file.openings) {
    assert.equal(provesWideRoot(openedIn(o)), o.valid, o.name);
    if (o.valid) assert.equal(firstWrong(puzzle, job, openedIn(o), 0, SAMPLES)?.sample ?? -1, o.first_wrong, o.name);
  }
  for (const o of file.compact_openings) {
    assert.equal(provesCompactRoot(salt, openedIn(o)), o.valid, o.name);
    if (!o.valid) continue;
    const run = shortRunner(puzzle, job, openedIn(o));
    const wrong = ALL_SAMPLES.findIndex((sample) => !same(run(sample), shortOutput(unhex(o.outputs), sample)));
    assert.equal(wrong, o.first_wrong, o.name);
  }
});

type Rows = { id: string; weight: string }[];

const committee = vectors<{
  draws: (Record<"name" | "table_hash" | "seal_id", string> &
    Record<"round" | "claims" | "slots", number> & {
      rows: Rows;
      offline_seed?: string;
      committees: { claim: number; rows: number[] }[];
      seats: { id: string; offset: string; weight: string; duties: { claim: number; slots: number }[] }[];
    })[];
  invalid_tables: { name: string; rows: Rows }[];
}>("committee");

const tableOf = (rows: Rows) => new Table(rows.map(({ id, weight }) => ({ key: unhex(id), weight: BigInt(weight) })));

// Drawing all of a larger case's committees takes too long, so only its listed duties are looked up.
const MAX_CLAIMS_DRAWN = 5000;

for (const vector of committee.draws) {
  test(`the draw matches its vector: ${vector.name}`, () => {
    const table = tableOf(vector.rows);
    assert.equal(hex(table.hash), vector.table_hash);
    if (vector.offline_seed)
      assert.equal(hex(H("offline-seal", table.hash, unhex(vector.offline_seed))), vector.seal_id);
    const draw = new Draw(table, unhex(vector.seal_id), vector.round, vector.claims, vector.slots);
    for (const { claim, rows } of vector.committees) assert.deepEqual([...draw.committee(claim)], rows);
    for (const { id, offset, weight, duties } of vector.seats) {
      const row = table.rows.findIndex(({ key }) => hex(key) === id);
      assert.deepEqual(at(table.rows, row), {
        class: "",
        key: unhex(id),
        offset: BigInt(offset),
        weight: BigInt(weight),
      });
      const claims = vector.claims > MAX_CLAIMS_DRAWN ? duties.map((d) => d.claim) : [...Array(vector.claims).keys()];
      const held = claims.map((claim) => ({ claim, slots: draw.committee(claim).filter((r) => r === row).length }));
      assert.deepEqual(
        held.filter(({ slots }) => slots > 0),
        duties,
      );
    }
  });
}

test("invalid tables are refused", () => {
  for (const { name, rows } of committee.invalid_tables)
    assert.throws(() => new Draw(tableOf(rows), EMPTY, 1, 1, 1), Discrepancy, name);
});

test("the group's signature verifies, and no invalid one does", () => {
  type Signed = Record<"key" | "message" | "signature", string>;
  const file = vectors<Signed & { invalid_signatures: (Signed & { name: string })[] }>("beacon");
  const valid = ({ key, message, signature }: Signed) => blsSignedBy(unhex(key), unhex(message), unhex(signature));
  assert.ok(valid(file));
  for (const signed of file.invalid_signatures) assert.ok(!valid(signed), signed.name);
});
