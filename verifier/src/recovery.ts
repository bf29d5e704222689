// Recovery keys, which take the place of the operator's key or an owner's after a delay.
import { create, isFieldSet, type DescMessage, type Message } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { cutOff, ownerSubject } from "./cutoffs.js";
import { demand } from "./errors.js";
import { EMPTY, greatest, same } from "./frame.js";
import { countersignedHash } from "./hashes.js";
import { signedByAny } from "./joint.js";
import { LONGEST_DELAY_MS } from "./limits.js";

const VERSION = 5;
const SHORTEST_DELAY_MS = 1000n;
const SHORTEST_GAP_MS = 5000n;
const GAPS_A_DELAY = 64n;
const HEADER_FIELDS = ["id", "owner", "nonce", "epoch", "seen_index", "signer", "signature"];

/** The books for the operator, or an owner's account. */
interface Holder {
  recovery?: pb.Recovery | undefined;
}

/** Whether an order, or an owner's, has no part but the named one. */
export function hasOnly(schema: DescMessage, order: Message, part: string): boolean {
  return schema.fields.every((f) => f.name === part || HEADER_FIELDS.includes(f.name) || !isFieldSet(order, f));
}

/** Checks the form of a step, in an order with the given hash. */
export function checkStep(
  { appoint, takeOver, keepGrants, countersigner, countersignature }: pb.RecoveryStep,
  hash: Uint8Array,
): void {
  const countersigned = countersigner.length + countersignature.length > 0;
  demand(appoint ? !takeOver && !keepGrants : takeOver && !countersigned, "its step is not one of the two");
  demand(
    !countersigned || signedByAny(VERSION, countersigner, countersignedHash(hash), countersignature),
    "its countersignature is false",
  );
  if (!appoint) return;
  const { key, delayMs, index, appointer, appointment } = appoint;
  const none = key.length + appointer.length + appointment.length === 0 && delayMs === 0n;
  const timed = key.length === 32 && SHORTEST_DELAY_MS <= delayMs && delayMs <= LONGEST_DELAY_MS;
  demand(index === 0n && (timed || none), "its recovery key is malformed");
}

export function isRecoveryKey({ recovery }: Holder, key: Uint8Array): boolean {
  return key.length > 0 && same(key, recovery?.key?.key ?? EMPTY);
}

export function hasTakenOver({ now }: Books, { recovery }: Holder): boolean {
  return !!recovery?.takeoverAt && now >= recovery.takeoverAt;
}

/** Whether a takeover keeps the holder's own key from giving an order, with the given step or with none. */
export function isFrozen(books: Books, holder: Holder, step?: pb.RecoveryStep): boolean {
  const endsTakeover = isRecoveryKey(holder, step?.countersigner ?? EMPTY) && !hasTakenOver(books, holder);
  return !!holder.recovery?.takeoverAt && !endsTakeover;
}

/** `own` are the keys that the holder has or has had. */
export function mayAppoint(holder: Holder, { appoint, countersigner }: pb.RecoveryStep, own: Uint8Array[]): boolean {
  const isNew = !appoint?.key.length || !own.some((key) => same(key, appoint.key));
  return isNew && (countersigner.length === 0 || isRecoveryKey(holder, countersigner));
}

export function appoint(books: Books, holder: Holder, { appoint: next, countersigner }: pb.RecoveryStep): void {
  const was = holder.recovery;
  if (was?.key && countersigner.length === 0) holder.recovery = { ...was, next, nextAt: books.now + was.key.delayMs };
  else bringIntoForce(books, holder, next);
}

function bringIntoForce({ index }: Books, holder: Holder, key?: pb.RecoveryKey): void {
  holder.recovery = key?.key.length ? create(pb.RecoverySchema, { key: { ...key, index } }) : undefined;
}

/** Brings the next recovery key into force, if its time has come. */
export function ripen(books: Books, holder: Holder): void {
  const { recovery } = holder;
  if (recovery?.nextAt && books.now >= recovery.nextAt) bringIntoForce(books, holder, recovery.next);
}

export function ripenOwners(books: Books): void {
  const owners = [...books.accounts.values()].filter(({ recovery }) => recovery);
  for (const owner of owners.sort((a, b) => Buffer.compare(a.key, b.key))) {
    ripen(books, owner);
    if (!hasTakenOver(books, owner)) continue;
    owner.signer = owner.recovery?.key?.key ?? EMPTY;
    owner.recovery = undefined;
    cutOff(books, ownerSubject(owner.key));
  }
}

/** Takes an order to take over that `signer` gave. Returns whether it counts, if only as a repeat. */
export function takeOver(books: Books, holder: Holder, signer: Uint8Array, order: pb.Order | pb.OwnerOrder): boolean {
  const { key, keepersAt, takeoverAt } = holder.recovery ?? create(pb.RecoverySchema);
  if (!key || !isRecoveryKey(holder, signer) || !books.isRecent(order.epoch)) return false;
  if (order.seenIndex < key.index || order.seenIndex > books.index) return false;
  holder.recovery = create(pb.RecoverySchema, { key, keepersAt, takeoverAt: takeoverAt || books.now + key.delayMs });
  return true;
}

/** A key that has become the operator's is no recovery key any more. */
export function noteSuccession(books: Books, key: Uint8Array): void {
  const { recovery } = books;
  if (isRecoveryKey(books, key)) books.recovery = undefined;
  else if (recovery?.next && same(recovery.next.key, key))
    books.recovery = { ...recovery, next: undefined, nextAt: 0n };
}

/** Whether the delay since the last change of keepers is over. */
export function mayChangeKeepers({ recovery, now }: Books): boolean {
  return !recovery?.key || !recovery.keepersAt || now >= recovery.keepersAt + recovery.key.delayMs;
}

/** Moves the ends of delays for the time in which the log stood still. */
export function stretchDelays(books: Books, lastStamp: bigint): void {
  if (books.rules < 6 || books.now - lastStamp <= SHORTEST_GAP_MS) return;
  const holders: Holder[] = [books, ...books.accounts.values()];
  for (const holder of holders) {
    const { recovery } = holder;
    if (!recovery?.key) continue;
    const counted = lastStamp + greatest(recovery.key.delayMs / GAPS_A_DELAY, SHORTEST_GAP_MS);
    const { delayMs } = recovery.key;
    const moved = (end: bigint) => {
      if (end <= counted || books.now <= counted) return end;
      return books.now + (lastStamp === 0n ? delayMs : end - counted);
    };
    const keepersAt = recovery.keepersAt && moved(recovery.keepersAt + delayMs) - delayMs;
    holder.recovery = {
      ...recovery,
      keepersAt,
      takeoverAt: moved(recovery.takeoverAt),
      nextAt: moved(recovery.nextAt),
    };
  }
}
