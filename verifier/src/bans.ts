// Bans, which keep a host, or all of an owner's machines, from claims and weight.
import type * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { EMPTY, MAX_UINT64, hex } from "./frame.js";
import { isText } from "./limits.js";

const MAX_KEYS = 1000;
const MAX_REASON_BYTES = 200;

export const keysOfBans = ({ bans, unbans }: pb.Order) => [...bans.map(({ key }) => key), ...unbans];

export function checkBans(order: pb.Order): void {
  const keys = keysOfBans(order);
  const distinct = new Set(keys.map(hex)).size === keys.length && keys.every((key) => key.length === 32);
  demand(distinct && keys.length <= MAX_KEYS, "the keys of its bans are malformed");
  demand(keys.length === 0 || order.transfers.length === 0, "it has bans and transfers");
  for (const { reason, until, fromEpoch } of order.bans)
    demand(reason !== "" && isText(reason, MAX_REASON_BYTES) && until >= 0n && !fromEpoch, "a ban is malformed");
}

const hasEnded = ({ until }: pb.Ban, now: bigint) => until !== 0n && until <= now;

export function allowsBans({ accounts, now }: Books, order: pb.Order): boolean {
  return keysOfBans(order).every((key) => accounts.has(hex(key))) && !order.bans.some((ban) => hasEnded(ban, now));
}

/** `first` is the first epoch that has not begun. */
export function enterBans(books: Books, { bans, unbans }: pb.Order, first: bigint): void {
  for (const ban of bans) {
    const account = books.account(ban.key);
    account.ban = { ...ban, key: EMPTY, fromEpoch: account.ban?.fromEpoch ?? first };
  }
  for (const key of unbans) books.account(key).ban = undefined;
}

/** Whether an account or its owner has a ban that begins by some epoch, or by default at all. */
export function isBanned({ accounts }: Books, account: pb.Account, by = MAX_UINT64): boolean {
  return [account.ban, accounts.get(hex(account.owner))?.ban].some((ban) => ban && ban.fromEpoch <= by);
}

export function endBans({ accounts, now }: Books): void {
  for (const account of accounts.values()) if (account.ban && hasEnded(account.ban, now)) account.ban = undefined;
}
