// The audit must reach this verifier's result from random logs that use all that version 5 added for markets at once.
import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import type { DescField } from "@bufbuild/protobuf";
import { reflect } from "@bufbuild/protobuf/reflect";
import { ExportResponseSchema } from "../gen/assay/v1/api_pb.js";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Item } from "../src/export.js";
import { isKnownField, nameOf, visitFields } from "../src/fields.js";
import { at, same } from "../src/frame.js";
import { isJoint } from "../src/joint.js";
import { FIRST_ADDITION } from "../src/more.js";
import { agree } from "./invent/agreement.js";
import type { Plan } from "./invent/invention.js";
import { PHASES } from "./invent/reach.js";
import { scratch } from "./project.js";

const NETWORKS = Math.max(4, Number(process.env.NETWORKS ?? 0));
/** More are played, up to this many, while something has not come up. */
const MOST_NETWORKS = 30;
const folder = scratch();

/** Looks for a checkpoint of some rules that ends an export of earlier ones. */
function activates(rules: number): (item: Item) => boolean {
  let began = 0;
  return (item) => {
    if (item.case === "before") began = item.value.version;
    return item.case === "after" && item.value.version === rules && began < rules;
  };
}

/** The awaited accounts of the export that is being read. */
let awaited: pb.Account[] = [];

/** What no field shows by being set. */
const SITUATIONS: Record<string, (item: Item) => unknown> = {
  "a claim passed by its class": (i) => i.case === "fact" && i.value.class && i.value.outcome === pb.Outcome.PASSED,
  "a pool that cuts pay": (i) =>
    i.case === "epoch" &&
    i.value.params &&
    i.value.totalPace > 0n &&
    i.value.peakPace * i.value.params.rewardPerUnit > i.value.params.rewardPool,
  "pay for excused weight": (i) => i.case === "host" && i.value.payout?.excusedWeight && i.value.payout.reward,
  "a pace in place of an excused weight": (i) =>
    i.case === "host" && i.value.payout?.pace && i.value.payout.pace === i.value.payout.excusedWeight,
  "a key over its quota": (i) => i.case === "after" && i.value.cutoffs.some((c) => c.subject.startsWith("quota ")),
  "a joint operator": (i) => i.case === "after" && i.value.roster?.successions.some((s) => isJoint(s.acceptance)),
  "a recovered operator": (i) => i.case === "after" && i.value.roster?.successions.some((s) => s.appointer.length),
  "a recovered owner": (i) => i.case === "after" && i.value.accounts.some((a) => a.nonce && a.signer.length),
  "an enrolled machine": (i) => i.case === "after" && i.value.accounts.some((a) => /^acme\/\d/.test(a.name)),
  "a host's address in force": (i) => i.case === "after" && i.value.accounts.some((a) => !a.nonce && a.payee?.address),
  "two orders under one ID": (i) =>
    i.case === "after" && new Set(i.value.orders.map(({ id }) => id)).size < i.value.orders.length,
  "a refusal in a role": (i) => i.case === "after" && i.value.cutoffs.some((c) => c.subject.startsWith("role ")),
  "a banned key that is paid": (i) => i.case === "host" && i.value.payout?.banned && i.value.payout.reward,
  "a banned owner's machine": (i) =>
    i.case === "after" && i.value.accounts.some((a) => a.ban && i.value.accounts.some((m) => same(m.owner, a.key))),
  "an offence in shadow": (i) => i.case === "host" && i.value.claim?.bond === 0n && i.value.payout?.offence,
  "an awaited host that is paid": (i) =>
    i.case === "after" && i.value.shadow && i.value.accounts.some((a) => a.absence?.excusedWeight && a.earnings),
  "an awaited host in another class": (i) => {
    if (i.case === "before") awaited = i.value.accounts.filter((a) => a.absence?.awaitedUntil);
    const was = i.case === "host" && i.value.payout?.excusedWeight && awaited.find((a) => same(a.key, i.value.key));
    return was && was.class !== i.value.class;
  },
  "rules 6 activated": activates(6),
  "rules 7 activated": activates(7),
};

const withInner = (field: DescField): DescField[] => [field, ...(field.message?.fields.flatMap(withInner) ?? [])];
const ADDITIONS = pb.file_assay_v1_record.messages
  .flatMap(({ fields }) => fields.filter(({ number }) => number >= FIRST_ADDITION))
  .flatMap(withInner)
  .filter(isKnownField)
  // Only a module sets these, and invented-modules.test.ts wants them.
  .filter((field) => field !== pb.AccountSchema.field.misledEpoch && field !== pb.PayoutSchema.field.forgiven);

test("the audit agrees on invented markets, which set every addition", () => {
  const missed = new Set([...ADDITIONS.map(nameOf), ...Object.keys(SITUATIONS)]);
  const note = (item: Item) => {
    const schema = item.case && ExportResponseSchema.field[item.case].message;
    if (schema && item.value) visitFields(reflect(schema, item.value), (field) => missed.delete(nameOf(field)));
    for (const [name, isShownBy] of Object.entries(SITUATIONS)) if (isShownBy(item)) missed.delete(name);
  };
  for (let seed = 1; seed <= NETWORKS || (seed <= MOST_NETWORKS && missed.size > 0); seed++) {
    const starts: Omit<Plan, "seed">[] =
      seed % 4 === 0
        ? [{ version: 4, upgrade: { to: 5, in: at(PHASES, (seed / 4 + 1) % PHASES.length) } }]
        : [{ version: 5 + (seed % 2) }, { version: 7 }, { version: 7, shadow: true }];
    for (const start of starts) {
      agree(
        { seed, ...start, pruned: false, keys: true, market: true },
        join(folder, `${seed}-${starts.indexOf(start)}`),
        note,
      );
    }
  }
  assert.deepEqual([...missed], []);
});
