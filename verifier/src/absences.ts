// Leases and pauses, which excuse a host from claiming.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { isKnown, type Books } from "./books.js";
import { demand } from "./errors.js";
import { greatest, hex, least } from "./frame.js";

const LONGEST_PAUSE = 48n;
/** A host pauses for at most one of this many epochs. */
const PAUSE_PARTS = 10n;
const NO_ABSENCE = create(pb.AbsenceSchema);

export const absenceOf = ({ absence }: pb.Account) => absence ?? NO_ABSENCE;

export function changeAbsence(account: pb.Account, fields: Partial<pb.Absence>): void {
  const absence = { ...absenceOf(account), ...fields };
  const { leasedUntil, pausedUntil, awaitedUntil, nextPause, excusedWeight } = absence;
  absence.unscaled &&= excusedWeight > 0n;
  account.absence = leasedUntil || pausedUntil || awaitedUntil || nextPause || excusedWeight ? absence : undefined;
}

/** `first` is the first epoch that has not begun. */
export function lease(account: pb.Account, first: bigint, epochs: bigint): void {
  const until = first + epochs - 1n;
  changeAbsence(account, { leasedUntil: epochs > 0n ? until : least(until, absenceOf(account).leasedUntil) });
}

export function checkPause({ epoch, pauseUntil, moves }: pb.Goodbye): void {
  demand(
    pauseUntil === 0n || (epoch <= pauseUntil && pauseUntil < epoch + LONGEST_PAUSE && !moves),
    "its pause is malformed",
  );
}

export function pause({ accounts, epoch }: Books, { host, pauseUntil }: pb.Goodbye): void {
  const account = accounts.get(hex(host));
  if (!account || !isKnown(account, epoch)) return;
  const { pausedUntil, nextPause } = absenceOf(account);
  if (pausedUntil === pauseUntil || epoch < nextPause) return;
  changeAbsence(account, { pausedUntil: pauseUntil, nextPause: epoch + PAUSE_PARTS * (pauseUntil - epoch + 1n) });
}

export function isAbsent(account: pb.Account, epoch: bigint): boolean {
  const { leasedUntil, pausedUntil, awaitedUntil } = absenceOf(account);
  return [leasedUntil, pausedUntil, awaitedUntil].some((until) => until >= epoch);
}

/** Carries an absence into the next epoch. A key that is no member has a payout for this alone. */
export function settleAbsence(
  account: pb.Account,
  epoch: bigint,
  stays: boolean,
  payout: pb.Payout,
  spoilt = false,
): void {
  if (!account.absence) return;
  const { leasedUntil, pausedUntil, awaitedUntil, nextPause } = account.absence;
  const { excused, excusedWeight, weight, nextWeight, pace } = payout;
  const next = epoch + 1n;
  if (excused && isKnown(account, epoch) && account.weightedEpoch < next) account.weightedEpoch++;
  const standing = weight + excusedWeight;
  const wasAway = excused && !spoilt && pace < standing - standing / 10n;
  const heldBack = greatest((4n * weight + least(pace, standing)) / 5n - nextWeight, 0n);
  const kept = greatest(
    spoilt ? excusedWeight : least((excusedWeight * 4n) / 5n + heldBack, excusedWeight),
    wasAway ? standing - nextWeight : 0n,
  );
  changeAbsence(account, {
    leasedUntil: stays && leasedUntil >= next ? leasedUntil : 0n,
    pausedUntil: stays && pausedUntil >= next ? pausedUntil : 0n,
    awaitedUntil: stays && awaitedUntil >= next && pace === 0n ? awaitedUntil : 0n,
    nextPause: nextPause > next ? nextPause : 0n,
    excusedWeight: stays && isKnown(account, next) ? kept : 0n,
    unscaled: account.absence.unscaled && pace === 0n,
  });
}

export function markUnscaled(account: pb.Account): void {
  changeAbsence(account, { unscaled: true });
}

export function forgetExcusedWeight(account: pb.Account): void {
  changeAbsence(account, { excusedWeight: 0n });
}
