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

/** Counts a live order against its key's quota, and returns whether it fits. */
export function useQuota(books: Books, key: Uint8Array, { transfers, leases, freeze }: pb.Order): boolean {
  const strangers = transfers.filter(({ host }) => !books.accounts.has(hex(host)));
  const listed = transfers.length + leases.length + freeze.length;
  const size = BigInt(listed + LASTING_ROWS * (1 + strangers.length));
  const hour = books.now / HOUR_MS;
  const recent = books.usage.filter((item) => item.hour >= hour - LIMIT_HOURS);
  const own = recent.filter((item) => same(item.key, key));
  const { rows: earlier, firstHour } = books.epochUses.get(hex(key)) ?? { rows: 0, firstHour: hour };
  const most =
    EPOCH_ROWS + EPOCH_ROWS_AN_ACCOUNT * books.start.accounts.length + EPOCH_ROWS_AN_HOUR * Number(hour - firstHour);
  const fillsEpoch = books.rules >= 6 && earlier + listed > most;
  if (fillsEpoch || size + sum(own, ({ rows }) => rows) > (books.grants.get(hex(key))?.quota || QUOTA)) {
    cutOff(books, quotaSubject(key), books.epoch + 1n, 0n);
    return false;
  }
  books.epochUses.set(hex(key), { rows: earlier + listed, firstHour });
  const merged = own.filter((item) => item.hour === hour);
  const latest = create(pb.UsageSchema, { key, hour, rows: size + sum(merged, ({ rows }) => rows) });
  books.usage = [...recent.filter((item) => !merged.includes(item)), latest];
  return true;
}

/** In the first entry of an hour, brings the cutoffs of the next epoch back to the present. */
export function endBars(books: Books, lastStamp: bigint): void {
  if (books.rules < 6 || lastStamp / HOUR_MS === books.now / HOUR_MS) return;
  for (const { subject, epoch } of [...books.cutoffs.values()]) if (epoch > books.epoch) cutOff(books, subject);
}
