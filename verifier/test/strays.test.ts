// Commands that no honest keeper would log. The audit and this verifier must both pass over each, or both name it.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Court } from "../src/court.js";
import { EMPTY, at } from "../src/frame.js";
import * as hashes from "../src/hashes.js";
import { VOTE_BYTES } from "../src/round.js";
import { Court as OldCourt } from "../src/rules2/court.js";
import { encodeSamples } from "../src/samples.js";
import { batchSigner } from "./invent/batches.js";
import { newSigner } from "./invent/cast.js";
import { Invention } from "./invent/invention.js";
import { signOrder } from "./invent/operator.js";
import type { Kind, Scene } from "./invent/scene.js";
import * as voting from "./invent/voting.js";
import * as voting2 from "./invent/voting2.js";
import { assay, scratch, verifier, writeExport } from "./project.js";

const IDENTITY = Uint8Array.of(1, ...new Uint8Array(31));
/** How many epochs are played in search of a place for a command. */
const MOST_EPOCHS = 6;
const folder = scratch();

/** Makes commands, unless they do not fit the phase. */
type Maker = (scene: Scene) => Kind | Kind[] | undefined;

function order(fields: (scene: Scene) => MessageInitShape<typeof pb.OrderSchema>): Maker {
  return (scene) =>
    signOrder(scene, { ...create(pb.OrderSchema, fields(scene)), id: "stray", epoch: scene.books.epoch });
}

/** An order with a roster that is not the next generation, so that only its form matters. */
function roster(signature: (scene: Scene) => Uint8Array): Maker {
  return order((scene) => ({ roster: { ...scene.books.roster, signature: signature(scene) } }));
}

function goodbye(epochsAhead: bigint, stranger = false): Maker {
  return ({ books, hosts, dice }) => {
    const host = stranger ? newSigner(dice) : at(hosts, 1);
    const value = create(pb.GoodbyeSchema, { epoch: books.epoch + epochsAhead, host: host.key });
    return { case: "goodbye", value: { ...value, signature: host.sign(hashes.goodbyeHash(books.networkId, value)) } };
  };
}

const inventedClaim: Maker = ({ books, hosts, replay }) => {
  const host = at(hosts, 1);
  const posted = replay.pool.claimOf(host.key);
  if (!posted) return undefined;
  const value = { ...posted, signer: EMPTY, challenge: posted.challenge.map(() => 1) };
  return { case: "claim", value: { ...value, signature: host.sign(hashes.claimHash(books.networkId, value)) } };
};

/** A ballot in the form of another version than its batch's. */
function ballotOfVersion(version: number): Maker {
  return (scene) => {
    const { stage } = scene.replay;
    if (stage.phase !== "court") return undefined;
    const { sealed } = stage.court;
    scene.version = version;
    return version < 3 ? voting2.ballot(scene, new OldCourt(sealed)) : voting.ballot(scene, new Court(sealed));
  };
}

/** Makes a command about the first claim that is accepted and closed, which no sound command can change. */
function onClosedClaim(make: (scene: Scene, court: Court, opened: pb.Opening, claim: number) => Kind): Maker {
  return (scene) => {
    const { stage } = scene.replay;
    const court = stage.phase === "court" && stage.court instanceof Court ? stage.court : undefined;
    const trial = court?.trials.find(({ opened, accepted, closed }) => opened && accepted && closed);
    return court && trial?.opened && make(scene, court, trial.opened, trial.index);
  };
}

function ballot(change: (ballot: pb.Ballot) => Partial<pb.Ballot>): Maker {
  return onClosedClaim((scene, court) => {
    const { value: made } = voting.ballot(scene, court);
    const value = { ...made, ...change(made) };
    const signature = scene.signer(value.validator).sign(hashes.ballotHash(scene.books.networkId, value));
    return { case: "ballot", value: { ...value, signature } };
  });
}

function opening(change: (opening: pb.Opening) => Partial<pb.Opening>): Maker {
  return onClosedClaim((_, __, opened) => ({ case: "opening", value: { ...opened, ...change(opened) } }));
}

function ruling(fields: Partial<pb.Ruling>): Maker {
  return onClosedClaim(({ books: { epoch }, keeper }, _, __, claim) => {
    const value = create(pb.RulingSchema, { epoch, claim, keeper, clean: encodeSamples([0]) });
    return { case: "ruling", value: { ...value, ...fields } };
  });
}

function call(fields: Partial<pb.Call>): Maker {
  return onClosedClaim(({ books: { epoch, roster } }, _, __, claim) => {
    const value = create(pb.CallSchema, { epoch, keeper: at(roster.keepers, 0).id, claims: [claim] });
    return { case: "call", value: { ...value, ...fields } };
  });
}

function rulingBeforeTheSeed(fields: Partial<pb.Ruling>): Maker {
  return ({ books: { epoch } }) => ({
    case: "ruling",
    value: { ...create(pb.RulingSchema, { epoch, keeper: 1n }), ...fields },
  });
}

const callBeforeTheSeed: Maker = ({ books: { epoch } }) => ({
  case: "call",
  value: create(pb.CallSchema, { epoch, keeper: 1n, claims: [0] }),
});

/** Changed shares of the challenge, from one keeper or from all. */
function shares(keepers: "one" | "all", change: (share: pb.Share) => Partial<pb.Share>): Maker {
  return ({ books: { epoch, roster, startHash }, replay }) => {
    if (replay.stage.phase !== "challenge") return undefined;
    assert.ok(roster.keepers.length > 1, "one keeper would be a majority");
    return roster.keepers.slice(0, keepers === "one" ? 1 : undefined).map(({ id }) => {
      const from = { keeper: id, generation: roster.generation, partial: new Uint8Array(48) };
      const value = create(pb.ShareSchema, { epoch, purpose: pb.Purpose.CHALLENGE, stateHash: startHash, ...from });
      return { case: "share", value: { ...value, ...change(value) } };
    });
  };
}

const closing: Maker = ({ books: { epoch }, keeper }) => ({
  case: "closing",
  value: create(pb.ClosingSchema, { epoch, keeper, parts: 1, recall: {} }),
});

/** One keeper's word on a raise that it took after the seal. `sealAt` is added to the true one. */
function lateNote(phase: string, sealAt: bigint): Maker {
  return ({ books, hosts, replay, keeper }) => {
    const host = at(hosts, 1);
    const posted = replay.pool.claimOf(host.key);
    if (!posted || replay.stage.phase !== phase || books.now < replay.summary.sealAt) return undefined;
    const raised = { ...posted, signer: EMPTY, score: posted.score + 1n };
    const signature = host.sign(hashes.claimHash(books.networkId, raised));
    const claims = [{ ...raised, signature, epoch: 0n, challenge: EMPTY }];
    const fields = { keeper, epoch: books.epoch, challenge: posted.challenge, sealAt: replay.summary.sealAt + sealAt };
    return { case: "notes", value: create(pb.NotesSchema, { ...fields, claims }) };
  };
}

const PASSED_OVER = 0;
const NAMED = 1;
/** Named with its keeper, and the epoch is still recounted. */
const STRAY = 2;
const rosterSignature = ({ operator, books }: Scene) =>
  operator.sign(hashes.orderedRosterHash(books.networkId, books.roster));

const strays: [version: number, name: string, fate: number, make: Maker][] = [
  [1, "a goodbye", NAMED, goodbye(0n)],
  [1, "a ballot with a hash of its briefs", NAMED, ballotOfVersion(2)],
  [1, "an order at once", NAMED, order(({ books }) => ({ params: books.params, atOnce: true }))],
  [1, "an order that replaces params", NAMED, order((s) => ({ params: s.books.params, replacesParams: IDENTITY }))],
  [1, "an order with a period", NAMED, order(({ books }) => ({ params: { ...books.params, periodMs: 100n } }))],
  [1, "a roster with a signature", NAMED, roster(rosterSignature)],
  [
    1,
    "a refused credit to the identity",
    PASSED_OVER,
    order(() => ({ transfers: [{ host: IDENTITY, credit: 1n, debit: 2n }] })),
  ],
  [
    2,
    "a refused credit to the identity",
    NAMED,
    order(() => ({ transfers: [{ host: IDENTITY, credit: 1n, debit: 2n }] })),
  ],
  [2, "a refused debit of the identity", PASSED_OVER, order(() => ({ transfers: [{ host: IDENTITY, debit: 2n }] }))],
  [2, "a ballot with checks", NAMED, ballotOfVersion(1)],
  [2, "an order at once with no params", NAMED, order(() => ({ atOnce: true }))],
  [2, "an order that replaces params with none", PASSED_OVER, order(() => ({ replacesParams: IDENTITY }))],
  [
    2,
    "an order that replaces no hash",
    PASSED_OVER,
    order((s) => ({ params: s.books.params, replacesParams: Uint8Array.of(1) })),
  ],
  [2, "an order with a period of 99 ms", NAMED, order(({ books }) => ({ params: { ...books.params, periodMs: 99n } }))],
  [2, "a roster of the present generation", PASSED_OVER, roster(rosterSignature)],
  [2, "a roster with no signature", NAMED, roster(() => EMPTY)],
  [2, "a goodbye for the epoch before", PASSED_OVER, goodbye(-1n)],
  [2, "a goodbye for the next epoch", PASSED_OVER, goodbye(1n)],
  [2, "a stranger's goodbye", PASSED_OVER, goodbye(0n, true)],
  [2, "one keeper's share of another state", PASSED_OVER, shares("one", () => ({ stateHash: IDENTITY }))],
  [2, "a majority's shares of another state", NAMED, shares("all", () => ({ stateHash: IDENTITY }))],
  [2, "a majority's shares of a seed, too early", NAMED, shares("all", () => ({ purpose: pb.Purpose.SEED }))],
  [2, "a majority's shares of the next attempt", NAMED, shares("all", () => ({ attempt: 1 }))],
  [2, "a majority's shares of the epoch before", PASSED_OVER, shares("all", ({ epoch }) => ({ epoch: epoch - 1n }))],
  [2, "shares of another generation", PASSED_OVER, shares("all", (s) => ({ generation: s.generation + 1n }))],
  [2, "shares of no keeper", PASSED_OVER, shares("all", ({ keeper }) => ({ keeper: keeper + 99n }))],
  [2, "a share of no purpose", NAMED, shares("one", () => ({ purpose: pb.Purpose.UNSPECIFIED }))],
  [2, "a ballot with tags", NAMED, ballotOfVersion(3)],
  [2, "a ruling before the seed", PASSED_OVER, rulingBeforeTheSeed({ scope: pb.Scope.SPOT })],
  [3, "a ruling before the seed", PASSED_OVER, rulingBeforeTheSeed({ clean: encodeSamples([0]) })],
  [2, "a call", NAMED, callBeforeTheSeed],
  [3, "a ballot with choices", NAMED, ballotOfVersion(2)],
  [3, "a ballot with a torn vote", NAMED, ballot(({ votes }) => ({ votes: votes.subarray(1) }))],
  [
    3,
    "a ballot with a vote twice",
    NAMED,
    ballot(({ votes }) => ({ votes: Buffer.concat([votes.subarray(0, VOTE_BYTES), votes]) })),
  ],
  [3, "a ballot with no hash of its briefs", NAMED, ballot(() => ({ briefsHash: EMPTY }))],
  [3, "a ballot on a false brief", NAMED, ballot(() => ({ briefsHash: IDENTITY }))],
  [4, "a ballot on a false brief", NAMED, ballot(() => ({ briefsHash: IDENTITY }))],
  [3, "a ballot for a third round", NAMED, ballot(() => ({ round: 3 }))],
  [3, "an opening again", PASSED_OVER, opening(() => ({}))],
  [3, "an opening with no digest", NAMED, opening(({ root }) => ({ proof: root, proofDigest: EMPTY }))],
  [3, "an opening with another proof", NAMED, opening(({ root }) => ({ proof: root }))],
  [3, "an opening with too few outputs", NAMED, opening(({ outputs }) => ({ outputs: outputs.subarray(4) }))],
  [3, "a ruling on an accepted claim", PASSED_OVER, ruling({})],
  [3, "a ruling on no sample", PASSED_OVER, ruling({ clean: encodeSamples([]) })],
  [3, "a ruling with a short set", NAMED, ruling({ clean: Uint8Array.of(1) })],
  [3, "a ruling with a scope", NAMED, ruling({ scope: pb.Scope.SPOT })],
  [3, "a clean ruling that names a sample", PASSED_OVER, ruling({ sample: 5 })],
  [3, "a ruling on sample 128", NAMED, ruling({ wrong: true, sample: 128 })],
  [3, "a ruling on no claim", PASSED_OVER, ruling({ claim: 999 })],
  [3, "a ruling for a later epoch", PASSED_OVER, ruling({ epoch: 9999n })],
  [3, "a clean ruling that names sample 128", NAMED, ruling({ sample: 128 })],
  [3, "a ruling that calls a clean sample wrong", NAMED, ruling({ wrong: true, sample: 0 })],
  [4, "a false ruling on an accepted claim", NAMED, ruling({ clean: encodeSamples([]), wrong: true, sample: 3 })],
  [3, "a call of an accepted claim", PASSED_OVER, call({})],
  [3, "a call of nothing", PASSED_OVER, call({ claims: [] })],
  [3, "a call of no claim", PASSED_OVER, call({ claims: [999] })],
  [3, "a call by no keeper", PASSED_OVER, call({ keeper: 999n })],
  [3, "a call for a later epoch", PASSED_OVER, call({ epoch: 9999n })],
  [3, "a call before the seed", PASSED_OVER, callBeforeTheSeed],
  [5, "a ruling on an accepted claim", PASSED_OVER, ruling({})],
  [5, "a ruling in another keeper's name", NAMED, ruling({ keeper: 99n })],
  [5, "a false ruling on an accepted claim", NAMED, ruling({ clean: encodeSamples([]), wrong: true, sample: 3 })],
  [5, "a claim for an invented challenge", STRAY, inventedClaim],
  [5, "a ballot for another seal", STRAY, ballot(() => ({ sealId: IDENTITY }))],
  [5, "a ballot on a false brief", STRAY, ballot(() => ({ briefsHash: IDENTITY }))],
  [5, "an opening again", PASSED_OVER, opening(() => ({}))],
  [
    5,
    "over 512 openings",
    NAMED,
    (scene) => {
      const one = opening(() => ({}))(scene);
      return one && Array.from({ length: 513 }, () => one).flat();
    },
  ],
  [5, "an opening with another proof", NAMED, opening(({ root }) => ({ proof: root }))],
  [
    5,
    "an opening that its host did not sign",
    NAMED,
    opening(({ signature }) => ({ signature: signature.map(() => 1) })),
  ],
  [5, "an order with a recall", NAMED, order(() => ({ recall: {} }))],
  [4, "an order that forgets a backup", NAMED, order(() => ({ forgetBackup: 1n, replacesParams: IDENTITY }))],
  [4, "a heartbeat", NAMED, () => ({ case: "heartbeat", value: create(pb.HeartbeatSchema, { until: 1n }) })],
  [4, "a backup", NAMED, ({ keeper }) => ({ case: "backup", value: create(pb.BackupSchema, { keeper }) })],
  [4, "a closing", NAMED, closing],
  [5, "a closing", PASSED_OVER, closing],
  [7, "one keeper's late note", PASSED_OVER, lateNote("work", 0n)],
  [7, "a note for a later seal", PASSED_OVER, lateNote("work", 1000n)],
  [7, "a note after the freeze", PASSED_OVER, lateNote("court", 0n)],
];

for (const [i, [version, name, fate, make]] of strays.entries()) {
  test(`in a batch of version ${version}, both ${fate === PASSED_OVER ? "pass over" : "name"} ${name}`, () => {
    const invention = new Invention({ seed: 1, version });
    let stray: { index: bigint; kinds: Kind[]; sign?: (batch: pb.Batch) => void } | undefined;
    const play = () =>
      invention.nextExport((entry) => {
        const made = stray ? undefined : make(invention.scene);
        if (made)
          stray = {
            index: entry.index,
            kinds: [made].flat(),
            sign: version >= 5 ? batchSigner(invention.scene) : undefined,
          };
      });
    let items = play();
    for (let epoch = 1; !stray && epoch < MOST_EPOCHS; epoch++) items = play();
    const entry = items
      .flatMap((item) => (item.case === "entry" ? item.value : []))
      .find((e) => e.index === stray?.index);
    assert.ok(stray && entry?.batch);
    entry.batch.commands.unshift(...stray.kinds.map((kind) => create(pb.CommandSchema, { kind })));
    stray.sign?.(entry.batch);
    const file = join(folder, String(i));
    writeExport(file, items);
    for (const { status, stdout, stderr } of [assay("audit", file), verifier(file)]) {
      assert.equal(status, fate === PASSED_OVER ? 0 : 1, stdout + stderr);
      if (fate === STRAY) assert.match(stdout, /keeper \d+ logged .* changes no result/);
      if (fate !== PASSED_OVER) assert.match(stdout, new RegExp(`entry ${entry.index}\\b`), stdout + stderr);
    }
  });
}
