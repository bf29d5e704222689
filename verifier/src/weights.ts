// The next weight table.
import { create } from "@bufbuild/protobuf";
import { TableOriginSchema, TableRule, type Params, type Payout } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { MAX_UINT64, greatest, least } from "./frame.js";
import { nextWeight } from "./money.js";
import { MAX_SCORE } from "./puzzle.js";
import type { Settlement } from "./sealed.js";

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

/** Fills in `weight` and `nextWeight` of every payout. */
export function weigh(books: Books, all: readonly Standing[], closedOut: boolean): Omit<Settlement, "hosts"> {
  const { params, origin, start, rules } = books;
  const scoredUnderRules1 = rules >= 4 && start.version === 1 && (start.totals?.rewarded ?? 0n) > 0n;
  const totalPace = sum(all, ({ payout }) => payout.pace);
  const was = scoredUnderRules1 ? start.params : origin.params;
  const pacesCapped = rules >= 4 && was?.puzzle !== params.puzzle && origin.carriedEpochs === 0 && needsNoNewcomer(all);
  const scalingPace = sum(all, ({ tableWeight, payout }) => (pacesCapped && tableWeight === 0n ? 0n : payout.pace));
  const [rule, convert] = conversion(params, was, all, scalingPace, pacesCapped ? boundingKeys(all) : {});
  const blends = rule !== TableRule.STANDS;
  const cap = least(MAX_SCORE, MAX_BLENDED_TOTAL / BigInt(all.length));
  const dust = rule === TableRule.BLEND ? params.minScore / DUST_PARTS : 0n;
  for (const { tableWeight, stays, spoiltPace, payout } of all) {
    payout.weight = blends && tableWeight > 0n ? greatest(least(convert(tableWeight), cap), 1n) : tableWeight;
    const kept = origin.carriedEpochs > 0 ? 0n : payout.weight;
    const pace = greatest(payout.pace, least(spoiltPace, payout.weight)) || (closedOut ? kept : 0n);
    const counted = pacesCapped ? least(pace, payout.weight + payout.weight / 10n) : pace;
    if (stays) payout.nextWeight = blends ? blend(dust, nextWeight(kept, counted), pace) : kept;
  }

  const empty = all.every(({ payout }) => payout.nextWeight === 0n);
  if (empty) for (const { payout } of all) payout.nextWeight = payout.weight;
  const staying = all.filter(({ stays }) => stays);
  return {
    origin: create(TableOriginSchema, {
      params: blends ? params : was,
      carriedEpochs: empty ? origin.carriedEpochs + 1 : 0,
    }),
    summary: {
      tableRule: empty ? TableRule.STANDS : rule,
      stayingWeight: sum(staying, ({ payout }) => payout.weight),
      backedWeight: sum(staying, ({ payout }) => least(payout.weight, payout.pace)),
      totalPace,
      pacesCapped,
    },
  };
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

function sum(all: readonly Standing[], part: (standing: Standing) => bigint): bigint {
  return all.reduce((total, standing) => total + part(standing), 0n);
}
