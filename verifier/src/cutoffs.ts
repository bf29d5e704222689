// The places in the log that make earlier orders void.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { hex } from "./frame.js";

export const ALL_ORDERS = "all";
export const KEEPERS = "keepers";
export const ownerSubject = (key: Uint8Array) => `owner ${hex(key)}`;
export const keySubject = (key: Uint8Array) => `key ${hex(key)}`;
export const quotaSubject = (key: Uint8Array) => `quota ${hex(key)}`;
export const ENROLMENT = "enrolment ";
export const enrolmentSubject = (owner: Uint8Array, key: Uint8Array) => `${ENROLMENT}${hex(owner)} ${hex(key)}`;
export const fleetSubject = (owner: Uint8Array, machines: number) => `fleet ${hex(owner)} ${machines}`;
export const openedSubject = (key: Uint8Array) => `opened ${hex(key.subarray(0, 1))}`;

/** Whether an order is recent and, from rules 4 on, follows the cutoffs of all orders and of its own subjects. */
export function isLive(books: Books, order: Pick<pb.Order, "epoch" | "seenIndex">, subjects: string[]): boolean {
  if (!books.isRecent(order.epoch)) return false;
  if (books.rules < 4) return true;
  const follows = (cutoff?: pb.Cutoff) =>
    !cutoff || order.epoch > cutoff.epoch || (order.epoch === cutoff.epoch && order.seenIndex >= cutoff.index);
  return order.seenIndex <= books.index && [ALL_ORDERS, ...subjects].every((s) => follows(books.cutoffs.get(s)));
}

/** Sets a subject's cutoff, by default at the entry being applied. */
export function cutOff(books: Books, subject: string, epoch = books.epoch, index = books.index): void {
  if (books.rules < 4) return;
  books.cutoffs.delete(subject);
  books.cutoffs.set(subject, create(pb.CutoffSchema, { subject, epoch, index }));
}
