// The formulas for pace, pay and the next weight.
import type { Params } from "../gen/assay/v1/record_pb.js";
import { MAX_INT64, greatest, least } from "./frame.js";

/** Checking earns one of this many parts of the pay, and a weight moves one such part of the way to its pace. */
const PARTS = 5n;

/** The score that a work phase of the usual length would have given. */
export function paceOf(score: bigint, workMs: bigint, workedMs: bigint): bigint {
  return score === 0n ? 0n : greatest((score * workMs) / workedMs, 1n);
}

export function nextWeight(weight: bigint, pace: bigint): bigint {
  return ((PARTS - 1n) * weight + pace) / PARTS;
}

/** What a number of units earns. */
export type Worth = (units: bigint) => bigint;

export function worthUnder({ rewardPerUnit, rewardPool }: Params, peakPace: bigint): Worth {
  return (units) =>
    peakPace === 0n ? rewardPerUnit * units : least(rewardPerUnit * units, (rewardPool * units) / peakPace);
}

export function reward(worth: Worth, pace: bigint, weight: bigint, slotsDone: bigint, slotsOwed: bigint): bigint {
  const forAllSlots = worth(least(weight, pace));
  const forChecking = slotsOwed === 0n ? forAllSlots : (forAllSlots * slotsDone) / slotsOwed;
  return ((PARTS - 1n) * worth(pace) + forChecking) / PARTS;
}

/** Keeps earnings between 0 and the most that may be held. */
export function inRange(earnings: bigint): bigint {
  return least(greatest(earnings, 0n), MAX_INT64);
}
