// How much a granted key may add to the record.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { cutOff, quotaSubject } from "./cutoffs.js";
import { hex, same, sum } from "./frame.js";
import { HOUR_MS, LIMIT_HOURS } from "./grants.js";

export const QUOTA = 10_000_000n;
const LASTING_ROWS = 32;
const [EPOCH_ROWS, EPOCH_ROWS_AN_ACCOUNT, EPOCH_ROWS_AN_HOUR] = [400_000, 8, 10_000];
const LEAST_LOAD = 4;
const ALL_KEYS = "";

/** The subject of the bound on all granted keys together, if an order falls under that. */
export function sharedSubject(books: Books, byOperator: boolean, { transfers, leases }: pb.Order): string | undefined {
  if (books.rules < 6 || byOperator || transfers.length + leases.length === 0) return undefined;
  return "quota granted";
}

const rowsOf = ({ transfers, leases, freeze, bans, unbans }: pb.Order) =>
  transfers.length + leases.length + freeze.length + bans.length + unbans.length;

/** A sum of loads once it has an order's, and its bound. */
function loadAfter(books: Books, whose: string, order: pb.Order) {
  const hour = books.now / HOUR_MS;
  const twofold = order.transfers.filter(({ credit, debit }) => credit > 0n && debit > 0n);
  const load = Math.max(rowsOf(order) + twofold.length, LEAST_LOAD);
  const { rows, firstHour } = books.epochUses.get(whose) ?? { rows: 0, firstHour: hour };
  const bound =
    EPOCH_ROWS + EPOCH_ROWS_AN_ACCOUNT * books.start.accounts.length + EPOCH_ROWS_AN_HOUR * Number(hour - firstHour);
  return { rows: rows + load, firstHour, bound };
}

/** All keys' usage once it has an order's rows, unless those exceed the key's quota. */
function usageAfter(books: Books, key: Uint8Array, order: pb.Order): pb.Usage[] | undefined {
  const strangers = order.transfers.filter(({ host }) => !books.accounts.has(hex(host)));
  const size = BigInt(rowsOf(order) + LASTING_ROWS * (1 + strangers.length));
  const hour = books.now / HOUR_MS;
  const recent = books.usage.filter((item) => item.hour >= hour - LIMIT_HOURS);
  const own = recent.filter((item) => same(item.key, key));
  if (size + sum(own, ({ rows }) => rows) > (books.grants.get(hex(key))?.quota || QUOTA)) return undefined;
  const merged = own.filter((item) => item.hour === hour);
  const latest = create(pb.UsageSchema, { key, hour, rows: size + sum(merged, ({ rows }) => rows) });
  return [...recent.filter((item) => !merged.includes(item)), latest];
}

/** Counts a live order, and returns whether it fits. */
export function useQuota(books: Books, key: Uint8Array, byOperator: boolean, order: pb.Order): boolean {
  const bar = (subject: string) => {
    cutOff(books, subject, books.epoch + 1n, 0n);
    return false;
  };
  const usage = byOperator ? books.usage : usageAfter(books, key, order);
  const [own, all] = [loadAfter(books, hex(key), order), loadAfter(books, ALL_KEYS, order)];
  const shared = sharedSubject(books, byOperator, order);
  if (!usage || (!byOperator && books.rules >= 6 && own.rows > own.bound)) return bar(quotaSubject(key));
  if (shared && all.rows > all.bound * 1.5) return bar(shared);
  if (shared) books.epochUses.set(ALL_KEYS, all);
  if (!byOperator) books.epochUses.set(hex(key), own);
  books.usage = usage;
  return true;
}

/** Brings a cutoff of the next epoch back to the present. */
export function endBar(books: Books, subject: string): void {
  if (books.rules >= 6 && (books.cutoffs.get(subject)?.epoch ?? 0n) > books.epoch) cutOff(books, subject);
}

/** In the first entry of an hour, does so for all. */
export function endBars(books: Books, lastStamp: bigint): void {
  if (lastStamp / HOUR_MS === books.now / HOUR_MS) return;
  for (const subject of [...books.cutoffs.keys()]) endBar(books, subject);
}
