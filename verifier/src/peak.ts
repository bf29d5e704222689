// A class's highest weight, and the slots that cover nothing while it has less.
import type { Payout } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import type { MachineClass } from "./classes.js";
import { MAX_INT64, greatest, least, sum } from "./frame.js";

const FIRST_SLOTS = 128;

const membersOf = ({ start }: Books, { name }: MachineClass) => start.accounts.filter((a) => a.class === name);

export function idleSlots(books: Books, own: MachineClass): number {
  const present = sum(membersOf(books, own), ({ weight, absence }) =>
    absence && absence.leasedUntil >= books.epoch ? weight + absence.excusedWeight : weight,
  );
  return idleOf(present, own.origin.peakWeight);
}

export function idleOf(present: bigint, peak: bigint): number {
  return present < peak ? FIRST_SLOTS - Number((BigInt(FIRST_SLOTS) * present) / peak) : 0;
}

export function isIdle(position: number, idle: number): boolean {
  return Math.floor(((position + 1) * idle) / FIRST_SLOTS) > Math.floor((position * idle) / FIRST_SLOTS);
}

/** `payouts` are the class's, with their weights. */
export function nextPeakWeight(books: Books, own: MachineClass, payouts: Payout[], unscaled: boolean): bigint {
  const total = sum(membersOf(books, own), ({ weight }) => weight);
  const converted = sum(payouts, ({ weight }) => weight);
  const scaled = total === 0n ? own.origin.peakWeight : (greatest(own.origin.peakWeight, total) * converted) / total;
  const kept = unscaled || books.resetPeaks.has(own.name) ? converted : scaled;
  return least(
    greatest(
      kept,
      sum(payouts, ({ nextWeight }) => nextWeight),
    ),
    MAX_INT64,
  );
}
