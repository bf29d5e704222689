// Makes vectors/weights.json from the protocol's pages: proofs of weights under a made-up network's keys.
import { clone, create, toJson, type JsonValue, type MessageInitShape } from "@bufbuild/protobuf";
import {
  ProofSchema,
  SignedWeightsSchema,
  WeightPageSchema,
  WeightProofSchema,
  WeightRowSchema,
} from "../gen/assay/v1/proof_pb.js";
import type { SignedWeights, WeightPage, WeightProof, WeightRow } from "../gen/assay/v1/proof_pb.js";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Table } from "../src/draw.js";
import { EMPTY, at, compare, concat, same, sum, u64 } from "../src/frame.js";
import { networkId } from "../src/network.js";
import { rootOf, split } from "../src/tree.js";
import { PAGE_ROWS } from "../src/weight-pages.js";
import { classHash, weightsHash } from "../src/weight-proof.js";
import { leavesOf } from "../src/weight-tree.js";
import { Dice, Group } from "./invent/cast.js";

type Case = { name: string; valid: boolean; message: JsonValue };
export type WeightVectors = { network: JsonValue; proofs: Case[]; tables: Case[] };

const AS_WRITTEN = { useProtoFieldName: true };
const SECRET = 65n;
const dice = new Dice(65);
const first = new Group(dice, SECRET, 1n, 3);
/** No keeper of the first roster is in it. */
const later = new Group(dice, SECRET, 4n, 4);
const keys = { groupKey: at(first.roster.commits, 0), operatorKey: dice.bytes(), genesisHash: dice.bytes() };
const network = create(pb.NetworkSchema, { version: 7, name: "weights", keepers: first.roster.keepers, ...keys });

const key = (byte: number) => new Uint8Array(32).fill(byte);
const ROWS = [
  { key: key(0x20), name: "zoë <b>", pace: 900n, weight: 700n },
  {
    key: key(0x40),
    name: "acme/1",
    owner: key(1),
    signer: key(2),
    class: "gpu",
    pace: 2n ** 40n,
    weight: 2n ** 60n + 1n,
  },
  { key: key(0x60), class: "new", pace: 12n },
  { key: key(0x80), name: "resting", weight: 300n },
  { key: key(0xa0), class: "gpu", pace: 5n, weight: 1n },
].map((row) => create(WeightRowSchema, row));

function pathOf(leaves: Uint8Array[], index: number): Uint8Array[] {
  if (leaves.length <= 1) return [];
  const k = Number(split(BigInt(leaves.length)));
  const [left, right] = [leaves.slice(0, k), leaves.slice(k)];
  return index < k ? [...pathOf(left, index), rootOf(right)] : [...pathOf(right, index - k), rootOf(left)];
}

/** A majority of some keepers sign. */
function sign(group: Group, table: SignedWeights, id = networkId(network)): SignedWeights {
  table.signature = group.signAsMajority(weightsHash(id, table));
  return table;
}

/** With all classes, or only the one that is shown. */
function tableOf(rows: WeightRow[], shown?: string): SignedWeights {
  const classes = ["", "gpu", "new"].map((name) => {
    const totalWeight = sum(rows, (row) => (row.class === name ? row.weight : 0n));
    const settings = { puzzle: name ? "argon2id" : "sha256-chain", cost: 64, workMs: 60_000n, trial: name === "new" };
    return create(pb.ClassWeightSchema, { name, totalWeight, ...settings });
  });
  const own = classes.findIndex(({ name }) => name === shown);
  const [from, to] = own < 0 ? [0, classes.length] : [own, own + 1];
  const head = {
    ...{ epoch: 12n, stamp: 1_800_000_000_000n, rows: BigInt(rows.length), root: rootOf(leavesOf(rows)) },
    ...{ classes: classes.slice(from, to), shadow: rows.length < 2 },
    tableHash: new Table(rows.filter(({ weight }) => weight > 0n)).hash,
  };
  const [classesBefore, classesAfter] = [classes.slice(0, from), classes.slice(to)].map((some) =>
    concat(some.map(classHash)),
  );
  return sign(first, create(SignedWeightsSchema, { head, classesBefore, classesAfter }));
}

/** Proves a key by the row at some index, which by default is the right one. */
function prove(rows: WeightRow[], wanted: Uint8Array, index?: number, shown?: string): WeightProof {
  index ??= (rows.findLastIndex((row) => compare(row.key, wanted) <= 0) + rows.length) % rows.length || 0;
  const row = rows[index];
  return create(WeightProofSchema, {
    table: tableOf(rows, shown ?? row?.class ?? ""),
    key: wanted,
    row: row && same(row.key, wanted) ? { ...row, key: EMPTY } : row,
    nextKey: rows[(index + 1) % rows.length]?.key,
    index: BigInt(index),
    path: concat(pathOf(leavesOf(rows), index)),
  });
}

export function pagesOf(rows: WeightRow[], table = tableOf(rows)): WeightPage[] {
  const starts = Array.from({ length: Math.ceil(rows.length / PAGE_ROWS) || 1 }, (_, i) => i * PAGE_ROWS);
  const leaves = leavesOf(rows);
  const roots = starts.map((start) => rootOf(leaves.slice(start, start + PAGE_ROWS)));
  return starts.map((start, i) => {
    const [own, nextKey] = [rows.slice(start, start + PAGE_ROWS), (rows[start + PAGE_ROWS] ?? rows[0])?.key];
    return create(WeightPageSchema, {
      table,
      rows: own,
      nextKey,
      index: BigInt(start),
      path: concat(pathOf(roots, i)),
    });
  });
}

const machine = prove(ROWS, key(0x40));

function altered(change: (proof: Required<WeightProof>) => unknown, from = machine): WeightProof {
  const proof = clone(WeightProofSchema, from);
  change(proof as Required<WeightProof>);
  return proof;
}

const VALID: Record<string, WeightProof> = {
  "a machine with a later key, in the second class": machine,
  "the first row": prove(ROWS, key(0x20)),
  "a pace in a trial, and no weight": prove(ROWS, key(0x60)),
  "a weight and no pace": prove(ROWS, key(0x80)),
  "the last row": prove(ROWS, key(0xa0)),
  "signed by later keepers": altered((p) => sign(later, p.table)),
  "no row, between two": prove(ROWS, key(0x50)),
  "no row, before the first": prove(ROWS, key(0)),
  "no row, after the last": prove(ROWS, key(0xff)),
  "the only row": prove(ROWS.slice(0, 1), key(0x20)),
  "no row, beside the only one": prove(ROWS.slice(0, 1), key(0x10)),
  "no row at all": prove([], key(0x20)),
};

const INVALID: Record<string, WeightProof> = {
  "a higher weight": altered((p) => p.row.weight++),
  "another signer": altered((p) => (p.row.signer = EMPTY)),
  "a lower total": altered((p) => at(p.table.head?.classes ?? [], 0).totalWeight--),
  "a later epoch": altered((p) => p.table.head && p.table.head.epoch++),
  "out of shadow": altered((p) => p.table.head && (p.table.head.shadow = false), prove([], key(0x20))),
  "another network's": altered((p) => sign(first, p.table, key(7))),
  "one keeper's signature": altered(
    (p) => (p.table.signature = first.partial(1n, weightsHash(networkId(network), p.table))),
  ),
  "the signature at infinity": altered((p) => (p.table.signature = Uint8Array.of(0xc0, ...new Uint8Array(47)))),
  "a key hidden behind the row before": prove(ROWS, key(0x40), 0),
  "the first key hidden behind the last row": prove(ROWS, key(0x20), 4),
  "a key before its row": prove(ROWS, key(0x30), 1),
  "a wider gap": altered((p) => Object.assign(p, { key: key(0x60), nextKey: key(0x80) }), prove(ROWS, key(0x50))),
  "a row under a key from its gap": altered((p) => (p.key = key(0x50))),
  "a key in the gap after its own row": altered((p) => (p.row.key = p.key)),
  "the only key in the gap after its own row": altered((p) => (p.row.key = p.key), prove(ROWS.slice(0, 1), key(0x20))),
  "a short key": altered((p) => (p.key = key(0x50).subarray(1)), prove(ROWS, key(0x50))),
  "the total of another class": prove(ROWS, key(0x40), 1, ""),
  "two classes": altered((p) => sign(first, (p.table.head?.classes.push(create(pb.ClassWeightSchema)), p.table))),
  "no class": altered((p) => {
    p.table.classesBefore = concat([p.table.classesBefore, ...(p.table.head?.classes.splice(0) ?? []).map(classHash)]);
  }),
  "a part of a class's hash": altered((p) => sign(first, ((p.table.classesAfter = Uint8Array.of(1)), p.table))),
  "an index past the end": altered((p) => (p.index = 5n), prove(ROWS, key(0xa0))),
  "a longer path": altered((p) => (p.path = concat([p.path, key(0)]))),
  "a byte after the path": altered((p) => (p.path = concat([p.path, Uint8Array.of(0)]))),
  "a tree with rows shown as empty": create(WeightProofSchema, { table: machine.table, key: machine.key }),
  "a row in an empty tree": altered((p) => (p.row = at(ROWS, 0)), prove([], key(0x20))),
  "a path in an empty tree": altered((p) => (p.path = key(0)), prove([], key(0x20))),
  "no head": create(WeightProofSchema, { key: machine.key }),
};

function caseOf(name: string, valid: boolean, parts: MessageInitShape<typeof ProofSchema>): Case {
  const proof = create(ProofSchema, parts);
  return { name, valid, message: toJson(ProofSchema, { ...proof, version: proof.version || 1 }, AS_WRITTEN) };
}

const tableCase = (name: string, valid: boolean, weightPages: WeightPage[]) => caseOf(name, valid, { weightPages });

/** These are too long for the file. */
export function longTables(): Case[] {
  const keys = Array.from({ length: 2 * PAGE_ROWS + 1 }, (_, i) => concat([u64(i), new Uint8Array(24)]));
  const pages = pagesOf(keys.map((key) => create(WeightRowSchema, { key, weight: 1n })));
  return [
    tableCase("three pages", true, pages),
    tableCase("a page left out", false, pages.slice(0, -1)),
    tableCase("a page twice", false, pages.with(1, { ...at(pages, 0), index: BigInt(PAGE_ROWS) })),
    tableCase("a page of another head", false, pages.with(2, { ...at(pages, 2), table: tableOf(ROWS) })),
  ];
}

export const weightVectors: WeightVectors = {
  network: toJson(pb.NetworkSchema, network, AS_WRITTEN),
  proofs: [
    ...Object.entries(VALID).map(([name, weight]) => caseOf(name, true, { weight })),
    ...Object.entries(INVALID).map(([name, weight]) => caseOf(name, false, { weight })),
    caseOf("a head of facts, and none of those", false, { head: "AAAA", weight: machine }),
    caseOf("version 2", false, { version: 2, weight: machine }),
  ],
  tables: [
    tableCase("a table", true, pagesOf(ROWS)),
    tableCase("an empty table", true, pagesOf([])),
    tableCase("a row left out", false, pagesOf(ROWS.slice(1), tableOf(ROWS))),
    tableCase("rows in another order", false, pagesOf(ROWS.toReversed(), tableOf(ROWS))),
    tableCase("classes left out", false, pagesOf(ROWS, tableOf(ROWS, ""))),
    tableCase("a page too many", false, [...pagesOf(ROWS), ...pagesOf(ROWS)]),
    tableCase("a key in an empty table", false, [{ ...at(pagesOf([]), 0), nextKey: key(1) }]),
    tableCase("another network's table", false, pagesOf(ROWS, sign(first, tableOf(ROWS), key(7)))),
  ],
};
