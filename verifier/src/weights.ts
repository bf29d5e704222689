// The next weight table.
import { create } from "@bufbuild/protobuf";
import {
  TableOriginSchema,
  TableRule,
  type ClassEpoch,
  type Params,
  type Payout,
  type TableOrigin,
} from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { MAIN, type MachineClass } from "./classes.js";
import { MAX_UINT64, greatest, least, sum } from "./frame.js";
import { nextWeight } from "./money.js";
import { idleSlots, nextPeakWeight } from "./peak.js";
import { MAX_SCORE } from "./puzzle.js";

const MAX_BLENDED_TOTAL = 2n ** 62n - 1n;
/** In unknown units, the keys with a pace are taken to hold at least one of this many parts of the weight. */
const WORTH_PARTS = 128n;
/** A weight with no pace is dropped once it falls under one of this many parts of the least score. */
const DUST_PARTS = 16n;

/** A claimant or validator, as the table sees it. Its payout comes with its pace. */
export interface Standing {
  tableWeight: bigint;
  /** It has no offence and does not leave. */
  stays: boolean;
  /** The pace of its claim's score if that is spoilt, and otherwise 0. */
  spoiltPace: bigint;
  payout: Payout;
}

/** One class's next table. */
export interface Weighed {
  origin: TableOrigin;
  summary: Pick<
    ClassEpoch,
    "tableRule" | "stayingWeight" | "backedWeight" | "totalPace" | "pacesCapped" | "peakPace" | "idleSlots"
  >;
  /** Puts a weight of the old table in this epoch's units. */
  converted(weight: bigint): bigint;
  /** Its puzzle has changed, and it had no row. */
  unscaled: boolean;
}

/** Fills in `weight` and `nextWeight` of every payout of a class. `members` counts those of all classes. */
export function weigh(
  books: Books,
  own: MachineClass,
  all: readonly Standing[],
  members: number,
  closedOut: boolean,
): Weighed {
  const [{ start, rules }, { params, origin }] = [books, own];
  const scoredUnderRules1 = rules >= 4 && start.version === 1 && (start.totals?.rewarded ?? 0n) > 0n;
  const totalPace = sum(all, ({ payout }) => payout.pace);
  const hasRows = all.some(({ tableWeight }) => tableWeight > 0n);
  const unscaled = !hasRows && origin.params?.puzzle !== params.puzzle;
  const was = unscaled ? params : scoredUnderRules1 ? start.params : origin.params;
  const pacesCapped = rules >= 4 && was?.puzzle !== params.puzzle && origin.carriedEpochs === 0 && needsNoNewcomer(all);
  const scalingPace = sum(all, ({ tableWeight, payout }) => (pacesCapped && tableWeight === 0n ? 0n : payout.pace));
  const [rule, convert] = conversion(params, was, all, scalingPace, pacesCapped ? boundingKeys(all) : {});
  const [blends, alone] = [rule !== TableRule.STANDS, start.classes.length === 0];
  const cap = least(MAX_SCORE, MAX_BLENDED_TOTAL / BigInt(Math.max(members, 1)));
  const converted = (weight: bigint) =>
    weight > 0n && (blends || !alone) ? greatest(least(convert(weight), cap), 1n) : weight;
  const dust = rule === TableRule.BLEND ? params.minScore / DUST_PARTS : 0n;
  for (const { tableWeight, stays, spoiltPace, payout } of all) {
    payout.weight = converted(tableWeight);
    const kept = origin.carriedEpochs > 0 ? 0n : payout.weight;
    const pace = greatest(payout.pace, least(spoiltPace, payout.weight)) || (closedOut ? kept : 0n);
    const counted = pacesCapped ? least(pace, payout.weight + payout.weight / 10n) : pace;
    if (stays && leavesWeight(books, own))
      payout.nextWeight = blends ? blend(dust, nextWeight(kept, counted), pace) : kept;
  }

  const needsRows = alone && params.smallBelow === 0 && hasRows;
  const empty = needsRows && all.every(({ payout }) => payout.nextWeight === 0n);
  if (empty) for (const { payout } of all) payout.nextWeight = payout.banned ? 0n : payout.weight;
  const staying = all.filter(({ stays }) => stays);
  const peakPace = params.rewardPool > 0n && !params.trial ? greatest(inheritedPeak(own), totalPace) : 0n;
  return {
    origin: create(TableOriginSchema, {
      params: blends ? params : was,
      carriedEpochs: empty ? origin.carriedEpochs + 1 : 0,
      peakPace,
      peakWeight:
        rules >= 7 && leavesWeight(books, own)
          ? nextPeakWeight(
              books,
              own,
              all.map(({ payout }) => payout),
              unscaled,
            )
          : 0n,
    }),
    summary: {
      tableRule: empty ? TableRule.STANDS : rule,
      stayingWeight: sum(staying, ({ payout }) => payout.weight),
      backedWeight: sum(staying, ({ payout }) => least(payout.weight, payout.pace)),
      totalPace,
      pacesCapped,
      peakPace,
      idleSlots: idleSlots(books, own),
    },
    converted,
    unscaled,
  };
}

function leavesWeight({ nextClasses }: Books, { name, params }: MachineClass): boolean {
  return name === MAIN || (!params.trial && nextClasses.some((next) => next.name === name && !next.params?.trial));
}

function inheritedPeak({ params, origin }: MachineClass): bigint {
  const settings = ["puzzle", "cost", "workMs", "poolResets"] as const;
  return settings.every((setting) => origin.params?.[setting] === params[setting]) ? origin.peakPace : 0n;
}

interface Bounds {
  floor?: Standing;
  limit?: Standing;
}

function boundingKeys(all: readonly Standing[]): Bounds {
  const scoring = all.filter(({ tableWeight, payout }) => tableWeight > 0n && payout.pace > 0n);
  scoring.sort((a, b) => Number(a.payout.pace * b.tableWeight - b.payout.pace * a.tableWeight));
  const total = sum(scoring, ({ tableWeight }) => tableWeight);
  const firstOver = (mark: bigint) => {
    let soFar = 0n;
    return scoring.find(({ tableWeight }) => (soFar += tableWeight) > mark);
  };
  const table = sum(all, ({ tableWeight }) => tableWeight);
  const [half, highest] = [table / 2n, total - table / 12n];
  const floor = highest >= half ? firstOver(least((2n * half + total) / 3n, highest)) : undefined;
  return { floor, limit: firstOver((2n * total) / 3n) };
}

function needsNoNewcomer(all: readonly Standing[]): boolean {
  const staying = all.filter(({ stays, tableWeight }) => stays && tableWeight > 0n);
  const weightOf = (some: readonly Standing[]) => sum(some, ({ tableWeight }) => tableWeight);
  return staying.some(({ payout }) => payout.pace > 0n) && 2n * weightOf(staying) > weightOf(all);
}

/** How the table's weights become weights in this epoch's units. */
function conversion(
  params: Params,
  was: Params | undefined,
  all: readonly Standing[],
  totalPace: bigint,
  { floor, limit }: Bounds,
): [TableRule, (weight: bigint) => bigint] {
  if (was?.puzzle === params.puzzle) {
    const atThisCost = (weight: bigint) => least((weight * BigInt(was.cost)) / BigInt(params.cost), MAX_UINT64);
    return [TableRule.BLEND, (weight) => (atThisCost(weight) * params.workMs) / was.workMs];
  }
  if (totalPace === 0n) return [TableRule.STANDS, (weight) => weight];
  const paced = sum(all, ({ tableWeight, payout }) => (payout.pace > 0n ? tableWeight : 0n));
  const total = sum(all, ({ tableWeight }) => tableWeight);
  const worth = greatest(greatest(paced, total / WORTH_PARTS), 1n);
  const leastTotal = sum(all, ({ tableWeight }) => (tableWeight > 0n ? params.minScore : 0n));
  const at = (weight: bigint, key: Standing) => least((weight * key.payout.pace) / key.tableWeight, MAX_UINT64);
  const limited = (weight: bigint, scaled: bigint) =>
    greatest(limit ? least(scaled, at(weight, limit)) : scaled, floor ? (at(weight, floor) * 4n) / 5n : 0n);
  return [
    TableRule.BLEND_SHARES,
    (weight) => greatest(limited(weight, (weight * totalPace) / worth), (weight * leastTotal) / total),
  ];
}

function blend(dust: bigint, next: bigint, pace: bigint): bigint {
  if (pace > 0n) return greatest(next, 1n);
  return next < dust ? 0n : next;
}
