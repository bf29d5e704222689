// The operator's orders.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { ORDER_EPOCHS, isRoster, type Books } from "./books.js";
import { hex, same } from "./frame.js";
import { orderContent, paramsHash } from "./hashes.js";
import { isModuleOf } from "./puzzle.js";

/** Enters a signed order in the books whole, or changes nothing. Returns whether it was carried out. */
export function carryOut(books: Books, order: pb.Order): boolean {
  const timely = order.epoch <= books.epoch && order.epoch + ORDER_EPOCHS >= books.epoch;
  if (!timely || books.orders.has(order.id) || (order.roster && !isNextRoster(books, order.roster))) return false;
  if (order.replacesParams.length > 0 && !same(order.replacesParams, paramsHash(books.nextParams))) return false;
  const newPuzzle = order.params?.puzzle === books.nextParams.puzzle ? undefined : order.params?.puzzle;
  if (newPuzzle && !isModuleOf(newPuzzle, order.module)) return false;
  const changed = tryTransfers(books, order.transfers);
  if (!changed) return false;

  for (const [key, account] of changed) books.accounts.set(key, account);
  for (const { credit, debit } of order.transfers) {
    books.totals.credited += credit;
    books.totals.debited += debit;
  }
  if (newPuzzle) books.nextModule = order.module;
  books.nextParams = order.params ?? books.nextParams;
  books.roster = order.roster ?? books.roster;
  books.holdEpoch = order.holdEpoch ?? books.holdEpoch;
  const past = { id: order.id, contentHash: orderContent(order), epoch: books.epoch };
  books.orders.set(order.id, create(pb.PastOrderSchema, past));
  return true;
}

function isNextRoster(books: Books, roster: pb.Roster): boolean {
  return roster.generation === books.roster.generation + 1n && isRoster(roster, books.network.groupKey);
}

/** Copies of the accounts as the transfers would leave them, unless one is refused. */
function tryTransfers(books: Books, transfers: readonly pb.Transfer[]): Map<string, pb.Account> | undefined {
  const changed = new Map<string, pb.Account>();
  const names = new Set([...books.accounts.values()].map((account) => account.name));
  let { room } = books;
  for (const { host, name, credit, debit } of transfers) {
    room -= credit;
    if (room < 0n) return undefined;
    if (books.rules > 1) room += debit;
    const key = hex(host);
    const account = { ...(changed.get(key) ?? books.accounts.get(key) ?? create(pb.AccountSchema, { key: host })) };
    account.balance += credit - debit;
    if (account.balance < 0n) return undefined;
    if (name !== "" && name !== account.name) {
      if (account.name !== "" || names.has(name)) return undefined;
      account.name = name;
      names.add(name);
    }
    changed.set(key, account);
  }
  return changed;
}
