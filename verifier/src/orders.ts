// The operator's orders.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { cutOff, isLive, KEEPERS, openedSubject } from "./cutoffs.js";
import { hex, least, same } from "./frame.js";
import { orderContent, paramsHash } from "./hashes.js";
import { authorOf } from "./keys.js";
import { inRange } from "./money.js";
import { isModuleOf } from "./puzzle.js";
import { enterRoster, fitsRoster } from "./rosters.js";

/** Enters a signed order in the books whole, or at most makes it void. Returns whether it was carried out. */
export function carryOut(books: Books, order: pb.Order): boolean {
  const author = authorOf(books, order);
  if (!author || books.orders.has(order.id)) return false;
  const [ownSubject, sets] = [`id ${order.id}`, subjectsSetBy(books, order)];
  if (!isLive(books, order, [ownSubject, `${author} key`, ...sets, ...subjectsHeededBy(order)])) return false;
  const done = enter(books, order, author === "operator");
  for (const subject of done ? sets : [ownSubject]) cutOff(books, subject);
  if (done && order.setsParams) cutOff(books, "some params");
  const plainDebit = !order.earnings && !order.deposit && order.transfers.some(({ debit }) => debit > 0n);
  if (done && plainDebit && books.rules === 4) cutOff(books, "debit");
  return done;
}

function subjectsHeededBy({ roster, params, setsParams, atOnce, recall }: pb.Order): string[] {
  return subjectsWhere({
    [KEEPERS]: roster !== undefined,
    params: params !== undefined,
    "some params": params !== undefined && (setsParams === 0n || atOnce),
    debit: (recall?.earnings.length ?? 0) > 0,
    loss: (recall?.earnings.length ?? 0) > 0,
  });
}

function subjectsWhere(holds: Record<string, boolean>): string[] {
  return Object.entries(holds).flatMap(([subject, isSo]) => (isSo ? [subject] : []));
}

function subjectsSetBy(books: Books, { paymentsKey, params, setsParams, holdEpoch, roster }: pb.Order): string[] {
  const bits = Array.from({ length: 64 }, (_, n) => [`param ${n}`, (setsParams >> BigInt(n)) % 2n === 1n] as const);
  return subjectsWhere({
    "payments key": paymentsKey !== undefined,
    params: params !== undefined && setsParams === 0n,
    ...Object.fromEntries(bits),
    hold: holdEpoch !== undefined,
    "operator key": (roster?.successions.length ?? 0) > books.roster.successions.length,
  });
}

function enter(books: Books, order: pb.Order, mayName: boolean): boolean {
  if (order.roster && !fitsRoster(books, order.roster)) return false;
  if (order.replacesParams.length > 0 && !same(order.replacesParams, paramsHash(books.nextParams))) return false;
  const newPuzzle = order.params?.puzzle === books.nextParams.puzzle ? undefined : order.params?.puzzle;
  if (newPuzzle && !isModuleOf(newPuzzle, order.module)) return false;
  const tried = tryTransfers(books, order, mayName);
  if (!tried) return false;
  const { changed, short } = tried;

  for (const [key, account] of changed) {
    if (!books.accounts.has(key)) cutOff(books, openedSubject(account.key));
    books.accounts.set(key, account);
  }
  for (const { credit, debit } of order.transfers.filter((_, place) => !short.includes(place))) {
    books.totals.credited += credit;
    books.totals.debited += debit;
  }
  if (newPuzzle) books.nextModule = order.module;
  books.nextParams = order.params ?? books.nextParams;
  if (order.roster) enterRoster(books, order.roster);
  books.holdEpoch = order.holdEpoch ?? books.holdEpoch;
  books.paymentsKey = order.paymentsKey ?? books.paymentsKey;
  if (order.forgetBackup !== undefined) books.backups.delete(order.forgetBackup);
  const past = { id: order.id, short, contentHash: orderContent(order), epoch: books.epoch };
  books.orders.set(order.id, create(pb.PastOrderSchema, past));
  if (order.recall) recall(books, order.recall, order.seenIndex);
  return true;
}

/** Puts back earnings, less the uncovered fees of entries after `seenIndex`, and orders' IDs. */
export function recall(books: Books, { earnings, orders }: pb.Recall, seenIndex: bigint): void {
  for (const { host, amount } of earnings) {
    const owner = books.accounts.get(hex(host))?.owner;
    const account = books.accounts.get(hex(owner?.length ? owner : host));
    if (!account) continue;
    const unseen = books.uncoveredFees.filter((fee) => fee.owner === hex(account.key) && fee.index > seenIndex);
    const rest = unseen.reduce((left, fee) => left - least(left, fee.amount), amount);
    account.earnings = inRange(account.earnings + rest);
  }
  for (const past of orders) if (!books.orders.has(past.id)) books.orders.set(past.id, past);
}

/** Copies of the accounts as the transfers would leave them, and the places of those left out, unless one is refused. */
function tryTransfers(books: Books, order: pb.Order, mayName: boolean) {
  const { transfers, skipShort, leaveOut, earnings, deposit } = order;
  const namesMachines = order.namesMachines || books.rules >= 5;
  const short: number[] = [];
  const changed = new Map<string, pb.Account>();
  const names = new Set([...books.accounts.values()].map((account) => account.name));
  let { room } = books;
  for (const [place, { host, name, credit, debit }] of transfers.entries()) {
    const key = hex(host);
    const account = { ...(changed.get(key) ?? books.accounts.get(key) ?? create(pb.AccountSchema, { key: host })) };
    account.balance += credit - debit;
    const freeEarnings = least(account.earnings, account.balance - credit + debit);
    if (!deposit) account.earnings += (earnings ? credit : 0n) - debit;
    const isShort = account.balance < (deposit ? freeEarnings : 0n) || (earnings && account.earnings < 0n);
    account.earnings = inRange(account.earnings);
    if ((isShort && skipShort) || leaveOut.includes(place)) {
      short.push(place);
      continue;
    }
    const named = name !== "" && name === books.accounts.get(key)?.name;
    if (namesMachines && credit > 0n && account.owner.length > 0 && !named) return undefined;
    room -= credit;
    if (room < 0n || isShort) return undefined;
    if (books.rules > 1) room += debit;
    if (name !== "" && name !== account.name) {
      if (!mayName || account.name !== "" || names.has(name)) return undefined;
      account.name = name;
      names.add(name);
    }
    changed.set(key, account);
  }
  return { changed, short };
}
