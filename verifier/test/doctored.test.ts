// Malformed or forged uses of what versions 5 and 7 added for markets. The audit and this verifier must both refuse each.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { clone, create, type MessageInitShape } from "@bufbuild/protobuf";
import { WireType } from "@bufbuild/protobuf/wire";
import * as pb from "../gen/assay/v1/record_pb.js";
import { BadInput } from "../src/errors.js";
import { Reader, type Item } from "../src/export.js";
import { EMPTY, at, u64 } from "../src/frame.js";
import * as hashes from "../src/hashes.js";
import { LONGEST_DELAY_MS } from "../src/limits.js";
import { withoutPrices } from "../src/shadow.js";
import { verifyExport } from "../src/verify.js";
import { batchSigner } from "./invent/batches.js";
import { newJointSigner, newSigner, type Signer } from "./invent/cast.js";
import { Invention } from "./invent/invention.js";
import type { Kind } from "./invent/scene.js";
import { assay, scratch, writeExport } from "./project.js";

type Fields<Schema extends Parameters<typeof create>[0]> = MessageInitShape<Schema>;

const folder = scratch();

/** An invented epoch, with ways to sign commands for it and to put one in its first entry. */
function invent(version: number) {
  const invention = new Invention({ seed: 1, version });
  const { scene } = invention;
  const { networkId: id, epoch, params, roster } = scene.books;
  const [host, owner] = [at(scene.hosts, 1), at(scene.hosts, 2)];
  let sign: ((batch: pb.Batch) => void) | undefined;
  const items = invention.nextExport(() => (sign ??= batchSigner(scene)));
  const first = items.findIndex((item) => item.case === "entry");
  return {
    ...{ scene, id, epoch, params, roster, host, owner, items },
    with(kind: Kind): Item[] {
      const entry = clone(pb.EntrySchema, at(items, first).value as pb.Entry);
      assert.ok(entry.batch && sign);
      entry.batch.commands.unshift(create(pb.CommandSchema, { kind }));
      sign(entry.batch);
      return items.with(first, { case: "entry", value: entry });
    },
    // Each names an epoch that is far off, so that it changes nothing unless its form or signature is at fault.
    order(fields: Fields<typeof pb.OrderSchema>, by?: Signer): Kind {
      const value = { ...create(pb.OrderSchema, fields), id: "doctored", epoch: epoch + 9n, signer: by?.key ?? EMPTY };
      return {
        case: "order",
        value: { ...value, signature: (by ?? scene.operator).sign(hashes.orderHash(id, value)) },
      };
    },
    ownerOrder(fields: Fields<typeof pb.OwnerOrderSchema>, by = owner): Kind {
      const value = { ...create(pb.OwnerOrderSchema, fields), owner: owner.key, epoch: epoch + 9n };
      return { case: "ownerOrder", value: { ...value, signature: by.sign(hashes.ownerOrderHash(id, value)) } };
    },
    goodbye(fields: Fields<typeof pb.GoodbyeSchema>): Kind {
      const value = { ...create(pb.GoodbyeSchema, fields), host: host.key, epoch: epoch + 9n };
      return { case: "goodbye", value: { ...value, signature: host.sign(hashes.goodbyeHash(id, value)) } };
    },
    instruction(fields: Fields<typeof pb.InstructionSchema>, by = host): Kind {
      const value = { ...create(pb.InstructionSchema, fields), host: host.key, epoch: epoch + 9n };
      return { case: "instruction", value: { ...value, signature: by.sign(hashes.instructionHash(id, value)) } };
    },
    enrolment(name: string, byHost = host, byToken = scene.operator): Kind {
      const value = create(pb.EnrolmentSchema, { host: host.key, owner: owner.key, token: scene.operator.key, name });
      const hash = hashes.enrolmentHash(id, value);
      return {
        case: "enrolment",
        value: { ...value, signature: byHost.sign(hash), tokenSignature: byToken.sign(hash) },
      };
    },
  };
}

const [v4, v5, v6, v7] = [invent(4), invent(5), invent(6), invent(7)];
const { scene, id, epoch, params, roster, host, owner, order, ownerOrder, goodbye, instruction, enrolment } = v5;
const { operator, dice } = scene;
const [heir, joint] = [newSigner(dice), newJointSigner(dice, 2, 3)];
const PART_BYTES = 65;
const payout = { host: host.key, debit: 1n, address: "a" };
const grant = { key: heir.key, rights: [pb.Right.DEPOSIT] };
const appointment = (by: Signer) => by.sign(hashes.appointmentHash(id, heir.key));
const appoint = { key: heir.key, delayMs: 1000n, appointer: operator.key, appointment: appointment(operator) };

function changed(kind: Kind, fields: object): Kind {
  return { ...kind, value: { ...kind.value, ...fields } } as Kind;
}

function byJoint(change: (signature: Uint8Array) => Uint8Array[]): Kind {
  return order({ holdEpoch: 0n }, { key: joint.key, sign: (hash) => Buffer.concat(change(joint.sign(hash))) });
}

function recovery(fields: Partial<pb.Succession>): Kind {
  const hash = hashes.successionHash(id, 1, heir.key);
  const signatures = {
    signature: appoint.appointment,
    acceptance: heir.sign(hash),
    keepersWord: scene.signAsGroup(hashes.recoveredHash(hash)),
  };
  const succession = create(pb.SuccessionSchema, { key: heir.key, appointer: operator.key, ...signatures });
  const signature = heir.sign(hashes.orderedRosterHash(id, roster));
  return order({ roster: { ...roster, successions: [{ ...succession, ...fields }], signature } }, heir);
}

const SOUND: Record<string, Kind> = {
  "a class": order({ class: "gpu", params }),
  "a payout": order({ transfers: [payout] }),
  "a grant": order({ grants: [grant] }),
  "an appointment": order({ recovery: { appoint } }),
  "a joint signature": byJoint((signature) => [signature]),
  "a recovery": recovery({}),
  "a pause": goodbye({ pauseUntil: epoch + 56n }),
  "an instruction": instruction({ address: "a" }),
  "an enrolment": enrolment("a"),
  "a token": ownerOrder({ nonce: 1n, token: { key: heir.key, machines: 4096 } }),
};

const DOCTORED: [name: string, reason: RegExp, Kind][] = [
  ["a class named main", /class is malformed/, order({ class: "main", params })],
  ["a class with no part", /class is malformed/, order({ class: "gpu" })],
  ["a class that is set and retired", /class is malformed/, order({ class: "gpu", params, retireClass: true })],
  ["a class at once", /class is malformed/, order({ class: "gpu", params, atOnce: true })],
  ["a trial of the main class", /names no class/, order({ params: { ...params, trial: true } })],
  ["a class added after signing", /not signed/, changed(order({ params }), { class: "gpu" })],
  ["a pool that is too large", /reward_pool/, order({ params: { ...params, rewardPool: 2n ** 60n + 1n } })],
  ["a surprise with no time for it", /surprise/, order({ params: { ...params, surprise: true, periodMs: 100n } })],
  ["a lease that is too long", /leases/, order({ leases: [{ host: host.key, epochs: 65_537n }] })],
  ["a pause that is too long", /pause/, goodbye({ pauseUntil: epoch + 57n })],
  ["a pause that moves", /pause/, goodbye({ pauseUntil: epoch + 9n, moves: true })],
  ["a pause made into a goodbye", /not signed/, changed(goodbye({ pauseUntil: epoch + 9n }), { pauseUntil: 0n })],
  ["a grant of an unknown right", /grant is malformed/, order({ grants: [{ ...grant, rights: [99 as pb.Right] }] })],
  ["two grants to one key", /unsorted/, order({ grants: [grant, grant] })],
  ["a grant that has spent", /grant is malformed/, order({ grants: [{ ...grant, spent: [{ amount: 1n }] }] })],
  ["one member of two", /not signed/, byJoint((s) => [s.subarray(0, -PART_BYTES)])],
  ["a lowered threshold", /not signed/, byJoint((s) => [Uint8Array.of(1), s.subarray(1, -PART_BYTES)])],
  [
    "one member twice",
    /not signed/,
    byJoint((s) => [s.subarray(0, -2 * PART_BYTES), s.subarray(-PART_BYTES), s.subarray(-PART_BYTES)]),
  ],
  [
    "an owner's order by a joint key",
    /not signed/,
    ownerOrder({ nonce: 1n, withdrawal: 1n, signer: joint.key }, joint),
  ],
  ["a step beside another part", /another part/, order({ recovery: { appoint }, holdEpoch: 0n })],
  ["a step of both kinds", /one of the two/, order({ recovery: { appoint, takeOver: true } })],
  [
    "a delay under a second",
    /recovery key is malformed/,
    order({ recovery: { appoint: { ...appoint, delayMs: 999n } } }),
  ],
  [
    "a stranger's appointment",
    /appointer/,
    order({ recovery: { appoint: { ...appoint, appointer: host.key, appointment: appointment(host) } } }),
  ],
  [
    "a forged appointment",
    /not signed/,
    order({ recovery: { appoint: { ...appoint, appointment: appointment(host) } } }),
  ],
  [
    "a forged countersignature",
    /countersignature/,
    order({ recovery: { appoint, countersigner: heir.key, countersignature: appointment(heir) } }),
  ],
  ["a recovery with no word of the keepers", /keepers' word/, recovery({ keepersWord: EMPTY })],
  ["a recovery with another word of theirs", /keepers' word/, recovery({ keepersWord: scene.signAsGroup(id) })],
  ["a recovery that appoints itself", /stranger/, recovery({ appointer: heir.key, signature: appointment(heir) })],
  ["a false word that keepers are prepared", /prepared/, changed(recovery({}), { prepared: scene.signAsGroup(id) })],
  ["an owner's takeover with a nonce", /step is malformed/, ownerOrder({ nonce: 1n, recovery: { takeOver: true } })],
  ["a payout to a malformed address", /payout is malformed/, order({ transfers: [{ ...payout, address: "-a" }] })],
  ["a payout beside a credit", /payout is malformed/, order({ transfers: [payout, { host: owner.key, credit: 1n }] })],
  [
    "a payout sent elsewhere",
    /not signed/,
    changed(order({ transfers: [payout] }), { transfers: [create(pb.TransferSchema, { ...payout, address: "b" })] }),
  ],
  ["a freeze beside a transfer", /freeze/, order({ transfers: [payout], freeze: [host.key] })],
  ["a payout delay that is too long", /too long/, order({ payoutDelayMs: LONGEST_DELAY_MS + 1n })],
  ["an empty instruction", /no part/, instruction({})],
  ["an instruction that closes and withdraws", /closes/, instruction({ close: true, withdrawal: 1n })],
  ["a stranger's instruction", /not signed/, instruction({ address: "a" }, heir)],
  ["an enrolment without the token", /both keys/, enrolment("a", host, heir)],
  ["an enrolment without the host", /both keys/, enrolment("a", heir)],
  ["a token for too many", /token is malformed/, ownerOrder({ nonce: 1n, token: { key: heir.key, machines: 4097 } })],
  [
    "an address beside a machine",
    /go together/,
    ownerOrder({ nonce: 1n, machine: host.key, allowance: 1n, address: "a" }),
  ],
  ["a change with no part", /no part/, ownerOrder({ nonce: 1n, changes: [{ machine: host.key }] })],
  ["an upgrade with no epoch", /no epoch/, order({ upgrade: { version: 6 } })],
];

const ban = { key: host.key, reason: "é".repeat(100) };
const keys = (count: number) => Array.from({ length: count }, (_, i) => Buffer.concat([u64(i), Buffer.alloc(24)]));
const rowsOf = (count: number) => keys(count).map((host) => ({ host }));
const list = { listHash: id, length: 2 ** 20, firstRow: 2 ** 20 - 2, rows: rowsOf(2) };
const goLive = (fields: object) => v7.order({ goLive: { ...list, ...fields } });
const mayBan = { ...grant, rights: [pb.Right.BAN] };

const SOUND_UNDER_7: Record<string, Kind> = {
  "the most bans": v7.order({ bans: [ban], unbans: keys(999), freeze: [host.key] }),
  "a right to ban": v7.order({ grants: [mayBan] }),
  "the end of the longest list": goLive({}),
  "the longest part of a list": goLive({ firstRow: 0, rows: rowsOf(10_000) }),
};

const DOCTORED_UNDER_7: typeof DOCTORED = [
  ["too many bans", /keys of its bans/, v7.order({ bans: [ban], unbans: keys(1000) })],
  ["a key that is banned and unbanned", /keys of its bans/, v7.order({ bans: [ban], unbans: [ban.key] })],
  ["a ban of a short key", /keys of its bans/, v7.order({ bans: [{ ...ban, key: id.subarray(1) }] })],
  ["an unban beside a transfer", /and transfers/, v7.order({ unbans: [host.key], transfers: [{ host: host.key }] })],
  ["a ban with no reason", /ban is malformed/, v7.order({ bans: [{ ...ban, reason: "" }] })],
  ["a reason that is too long", /ban is malformed/, v7.order({ bans: [{ ...ban, reason: `${ban.reason}.` }] })],
  ["a reason with a control character", /ban is malformed/, v7.order({ bans: [{ ...ban, reason: "a\u009b" }] })],
  ["a ban that ends before 1970", /ban is malformed/, v7.order({ bans: [{ ...ban, until: -1n }] })],
  ["a ban that names its epoch", /ban is malformed/, v7.order({ bans: [{ ...ban, fromEpoch: 1n }] })],
  ["a ban made into an unban", /not signed/, changed(v7.order({ bans: [ban] }), { bans: [], unbans: [ban.key] })],
  ["an order of params in shadow", /shadow/, v7.order({ params: withoutPrices(v7.params) })],
  ["a class in shadow", /shadow/, v7.order({ class: "gpu", params: withoutPrices(v7.params) })],
  ["an empty go_live", /go_live/, v7.order({ goLive: {} })],
  ["a cancellation with rows", /go_live/, goLive({ cancel: true })],
  ["a cancellation with a length", /go_live/, v7.order({ goLive: { cancel: true, length: 1 } })],
  ["a list that is too long", /go_live/, goLive({ length: list.length + 1 })],
  ["a part that is too long", /go_live/, goLive({ firstRow: 0, rows: rowsOf(10_001) })],
  ["rows past the list's end", /go_live/, goLive({ firstRow: list.firstRow + 1 })],
  ["rows whose places wrap around", /go_live/, goLive({ firstRow: 2 ** 32 - 1 })],
  ["rows out of order", /go_live/, goLive({ rows: list.rows.toReversed() })],
  ["a list with no hash", /go_live/, goLive({ listHash: EMPTY })],
];

const TOO_EARLY: Record<string, Kind> = {
  "a class": v4.order({ class: "gpu", params: v4.params }),
  "a pool": v4.order({ params: { ...v4.params, rewardPool: 1n } }),
  "a grant": v4.order({ grants: [grant] }),
  "a pause": v4.goodbye({ pauseUntil: v4.epoch + 9n }),
};

const TOO_EARLY_UNDER_6: typeof DOCTORED = [
  ["a ban under rules 6", /version 6 has no/, v6.order({ bans: [ban] })],
  ["a right to ban under rules 6", /grant is malformed/, v6.order({ grants: [mayBan] })],
  ["going live under rules 6", /version 6 has no/, v6.order({ goLive: list })],
];

const recount = (items: Item[]) => verifyExport(new Reader(items.values()), {});

function assertAudit(items: Item[], status: number, output: RegExp): void {
  const file = join(folder, "export");
  writeExport(file, items);
  const audit = assay("audit", file);
  assert.equal(audit.status, status, audit.stdout + audit.stderr);
  assert.match(audit.stdout, output);
}

function testCommands(invented: typeof v5, sound: typeof SOUND, doctored: typeof DOCTORED): void {
  for (const [name, kind] of Object.entries(sound)) {
    test(`both pass over ${name} that is sound, and does not count`, async () => {
      assertAudit(invented.with(kind), 0, /Epoch/);
      await recount(invented.with(kind));
    });
  }

  for (const [name, reason, kind] of doctored) {
    test(`both refuse ${name}`, async () => {
      await assert.rejects(recount(invented.with(kind)), reason);
      assertAudit(invented.with(kind), 1, /entry 1\b/);
    });
  }
}

testCommands(v5, SOUND, DOCTORED);
testCommands(v6, {}, TOO_EARLY_UNDER_6);
testCommands(v7, SOUND_UNDER_7, DOCTORED_UNDER_7);

for (const [name, kind] of Object.entries(TOO_EARLY)) {
  test(`both refuse ${name} in a batch of version 4`, async () => {
    await assert.rejects(recount(v4.with(kind)), /version 4 has no/);
    assertAudit(v4.with(kind), 1, /entry 1\b/);
  });
}

test("both refuse a ban in a checkpoint of rules 6", async () => {
  const items = v6.items.map((item): Item => {
    if (item.case !== "before") return item;
    const accounts = item.value.accounts.map((a) => ({ ...a, ban: create(pb.BanSchema, { reason: "early" }) }));
    return { ...item, value: { ...item.value, accounts } };
  });
  await assert.rejects(recount(items), /version 6 has no Account.ban/);
  assertAudit(items, 1, /first checkpoint has a field of later rules/);
});

const $unknown = [{ no: 999, wireType: WireType.Varint, data: Uint8Array.of(1) }];
const isUnknownField = (error: unknown) =>
  error instanceof BadInput && /field 999 .* does not know/.test(error.message);

test("an unknown field of a command is refused", async () => {
  await assert.rejects(recount(v5.with(changed(instruction({ address: "a" }), { $unknown }))), isUnknownField);
});

for (const kind of new Set(v5.items.map((item) => item.case))) {
  test(`an unknown field of an export's ${kind} is refused`, async () => {
    const items = v5.items.map((item) =>
      item.case === kind ? ({ ...item, value: { ...item.value, $unknown } } as Item) : item,
    );
    await assert.rejects(recount(items), isUnknownField);
  });
}
