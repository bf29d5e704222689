// The operator's orders.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { lease } from "./absences.js";
import { checkAddressKey } from "./addresses.js";
import { checkListings } from "./backups.js";
import { allowsBans, checkBans, enterBans } from "./bans.js";
import { blsSignedBy } from "./bls.js";
import type { Books } from "./books.js";
import { MAIN, classesAfter, fit } from "./classes.js";
import { cutOff, isLive, keySubject, openedSubject, quotaSubject } from "./cutoffs.js";
import { demand, within } from "./errors.js";
import { EMPTY, hex, least, same, sum } from "./frame.js";
import { checkGrants, keysAfter, noteFormerGrants, spentAfter } from "./grants.js";
import * as hashes from "./hashes.js";
import { signedByAny } from "./joint.js";
import {
  MAX_RECOVERIES,
  authorOf,
  checkSuccessions,
  isRecovery,
  operatorKey,
  operatorKeys,
  signingKey,
} from "./keys.js";
import { checkAdditions, checkOrder, checkOrderKeys, checkOrderRows } from "./limits.js";
import { inRange } from "./money.js";
import { changePayee, clearOf, dueTo, holdCredit, needsMark, payeeOf, takeBack } from "./payees.js";
import { isModuleOf } from "./puzzle.js";
import { endBar, sharedSubject, useQuota } from "./quota.js";
import { appoint, checkStep, hasOnly, mayAppoint, takeOver } from "./recovery.js";
import { amountsHash, idSubject, isSettledByID, keepOrder, roleOf } from "./roles.js";
import { enterRoster, fitsRoster, isProposal } from "./rosters.js";
import { checkGoLive, shadowAfter, shadowAllows } from "./shadow.js";
import { subjectsOf } from "./subjects.js";

/** Throws for an order that no keeper logs in a batch of the given version. */
export function checkSignedOrder(books: Books, version: number, order: pb.Order): void {
  const { networkId, network } = books;
  const { roster, recovery, prepared } = order;
  const demandSignature = (key: Uint8Array, hash: Uint8Array, signature: Uint8Array) =>
    demand(signedByAny(version, key, hash, signature), `it is not signed by ${hex(key)}`);
  const [key, hash] = [signingKey(version, network.operatorKey, order), hashes.orderHash(networkId, order)];
  demandSignature(key, hash, order.signature);
  checkOrderKeys(version, order);
  checkOrderRows(version, order);
  checkOrder(version, order);
  checkAdditions(order);
  checkGrants(version, order.grants, false);
  checkBans(order);
  checkGoLive(order);
  checkListings(order.listBackups);
  if (order.addressKey) checkAddressKey(order.addressKey);
  if (roster && version > 1) {
    within("its roster", () => {
      checkSuccessions(books, roster);
      if (version < 4 || !isProposal(roster))
        demandSignature(operatorKey(network, roster), hashes.orderedRosterHash(networkId, roster), roster.signature);
    });
  }
  const isPrepared = () =>
    roster && blsSignedBy(network.groupKey, hashes.preparedHash(networkId, roster, order.dealing), prepared);
  demand(prepared.length === 0 || isPrepared(), "the keepers did not sign that they are prepared");
  if (!recovery) return;
  demand(hasOnly(pb.OrderSchema, order, "recovery"), "it has a step of recovery and another part");
  checkStep(recovery, hash);
  if (!recovery.appoint?.key.length) return;
  demand(same(recovery.appoint.appointer, key), "its appointer is not its signer");
  demandSignature(key, hashes.appointmentHash(networkId, recovery.appoint.key), recovery.appoint.appointment);
}

/**
 * Enters a signed order in the books whole, or at most makes it void. Returns whether it was carried out.
 * `nextToBegin` is the first epoch that has not begun.
 */
export function carryOut(books: Books, order: pb.Order, nextToBegin: bigint): boolean {
  const key = signingKey(books.rules, books.network.operatorKey, order);
  if (order.recovery?.takeOver) {
    if (takeOver(books, books, key, order) && !order.recovery.keepGrants) books.revokeAll();
    return false;
  }
  const author = authorOf(books, order);
  if (!author) return false;
  const grant = author === "granted" ? books.grants.get(hex(key)) : undefined;
  const byOperator = author === "operator";
  const role = roleOf(books, byOperator, grant);
  if (isSettledByID(books, order, role)) return false;
  const [ownSubject, { heeded, set }] = [idSubject(role, order.id), subjectsOf(books, order)];
  heeded.push(idSubject("", order.id));
  const shared = sharedSubject(books, byOperator, order);
  if (shared) heeded.push(shared);
  if (!byOperator && books.rules >= 5) heeded.push(quotaSubject(key));
  if (!isLive(books, order, [ownSubject, grant ? keySubject(key) : `${author} key`, ...heeded])) return false;
  if (books.rules >= 5 && !useQuota(books, key, byOperator, order)) return false;
  const done = enter(books, order, role, byOperator || !!grant?.rights.includes(pb.Right.NAME), grant);
  for (const subject of done ? set : [ownSubject]) cutOff(books, subject);
  if (!done) return false;
  for (const granted of order.grants) endBar(books, quotaSubject(granted.key));
  if (order.paymentsKey) endBar(books, quotaSubject(order.paymentsKey));
  for (const { host, epochs } of order.leases) lease(books.account(host), nextToBegin, epochs);
  enterBans(books, order, nextToBegin);
  return true;
}

/** The settings that an order changes, unless they refuse it. */
function settingsAfter(books: Books, order: pb.Order): Partial<Books> | undefined {
  const { params, replacesParams, module } = order;
  if (order.class !== MAIN) {
    const nextClasses = classesAfter(books, order);
    return nextClasses && { nextClasses };
  }
  if (replacesParams.length > 0 && !same(replacesParams, hashes.paramsHash(books.nextParams))) return undefined;
  if (!params) return {};
  if (!fit(params, books.nextClasses) || (order.atOnce && !fit(params, books.start.classes))) return undefined;
  if (params.puzzle === books.nextParams.puzzle) return { nextParams: params };
  return isModuleOf(params.puzzle, module) ? { nextParams: params, nextModule: module } : undefined;
}

/** Whether the state allows an order's leases, freezes, address key, upgrade and appointment. */
function allows(books: Books, { leases, freeze, thaw, addressKey, upgrade, recovery }: pb.Order): boolean {
  const { accounts, roster } = books;
  if (!leases.every(({ host }) => accounts.has(hex(host)))) return false;
  if (![...freeze, ...thaw].every((key) => accounts.get(hex(key))?.owner.length === 0)) return false;
  if (addressKey && addressKey.number !== BigInt(books.addressKeys.length + 1)) return false;
  if (upgrade && !books.activation.allows(upgrade)) return false;
  if (recovery?.appoint?.key.length && roster.successions.filter(isRecovery).length >= MAX_RECOVERIES) return false;
  return !recovery || mayAppoint(books, recovery, operatorKeys(books.network, roster));
}

function enter(books: Books, order: pb.Order, role: string, mayName: boolean, grant?: pb.Grant): boolean {
  const [settings, keys, tried] = [
    settingsAfter(books, order),
    keysAfter(books, order),
    tryTransfers(books, order, mayName),
  ];
  if (!settings || !keys || !tried || !fitsRoster(books, order) || !allows(books, order)) return false;
  if (!books.backups.allow(order) || !allowsBans(books, order) || !shadowAllows(books, order)) return false;
  const { changed, short } = tried;
  const made = order.transfers.filter((_, place) => !short.includes(place));
  if (grant) {
    const spent = spentAfter(
      grant,
      books,
      sum(made, ({ credit, debit }) => credit + debit),
    );
    if (!spent) return false;
    keys.grants.set(hex(grant.key), { ...grant, spent });
  }

  if (order.goLive) books.shadow = shadowAfter(books, order.goLive);
  noteFormerGrants(books, keys.grants);
  Object.assign(books, settings, keys);
  if (order.payoutDelayMs && !books.payoutDelayMs) books.delayedIn = books.index;
  books.payoutDelayMs = order.payoutDelayMs || books.payoutDelayMs;
  if (order.addressKey) books.addressKeys.push(order.addressKey);
  for (const [key, account] of changed) {
    if (!books.accounts.has(key)) {
      cutOff(books, openedSubject(account.key));
      books.openedIn.set(key, books.index);
    }
    books.accounts.set(key, account);
  }
  for (const { credit, debit } of made) {
    books.totals.credited += credit;
    books.totals.debited += debit;
  }
  for (const key of order.freeze) changePayee(books.account(key), { frozen: true });
  for (const key of order.thaw) changePayee(books.account(key), { frozen: false });
  if (order.roster) enterRoster(books, order.roster, order.dealing);
  books.holdEpoch = order.holdEpoch ?? books.holdEpoch;
  books.backups.order(order);
  if (order.resetPeak !== undefined) books.resetPeaks.add(order.resetPeak);
  if (order.upgrade) books.activation.order(order.upgrade);
  if (order.recovery) appoint(books, books, order.recovery);
  const couldNotDebit = books.rules >= 6 && !!grant && !grant.rights.includes(pb.Right.DEBIT);
  const past = {
    id: order.id,
    short,
    couldNotDebit,
    role,
    amountsHash: role ? amountsHash(order) : EMPTY,
    contentHash: hashes.orderContent(order),
    epoch: books.epoch,
  };
  keepOrder(books, create(pb.PastOrderSchema, past));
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
  const byOperator = same(
    signingKey(books.rules, books.network.operatorKey, order),
    operatorKey(books.network, books.roster),
  );
  const short: number[] = [];
  const changed = new Map<string, pb.Account>();
  const names = new Set([...books.accounts.values()].map((account) => account.name));
  let { room } = books;
  const draftOf = (key: Uint8Array) => ({
    ...(changed.get(hex(key)) ?? books.accounts.get(hex(key)) ?? create(pb.AccountSchema, { key })),
  });
  for (const [place, transfer] of transfers.entries()) {
    const { host, name, credit, debit, address } = transfer;
    const key = hex(host);
    const account = draftOf(host);
    const { payee } = books.accounts.get(key) ?? {};
    const uncovered = address
      ? !order.alreadyPaid && debit > (dueTo(account, address) ?? -1n)
      : earnings && debit > credit + clearOf({ ...account, payee });
    const serves = address || (books.rules >= 6 && !earnings && !deposit);
    const withdrawn = serves ? debit - least(debit, account.earnings) : 0n;
    const cashier = account.owner.length > 0 ? draftOf(account.owner) : account;
    if (books.rules >= 6 && deposit) takeBack(cashier, account, transfer, byOperator);
    if (books.rules >= 6 && !earnings && credit > 0n) changePayee(cashier, { lastCredit: credit });
    holdCredit(books, cashier, credit, order.payoutDelayMs || books.payoutDelayMs);
    if (withdrawn > 0n) changePayee(account, { withdrawal: inRange(payeeOf(account).withdrawal - withdrawn) });
    account.balance += credit - debit;
    const freeEarnings = least(account.earnings, account.balance - credit + debit);
    if (!deposit) account.earnings += (earnings ? credit : 0n) - debit;
    const isShort = uncovered || account.balance < (deposit ? freeEarnings : 0n) || (earnings && account.earnings < 0n);
    account.earnings = inRange(account.earnings);
    if ((isShort && skipShort) || leaveOut.includes(place)) {
      short.push(place);
      continue;
    }
    if (!earnings && !deposit && !skipShort && needsMark(books.accounts.get(key), transfer)) return undefined;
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
    changed.set(key, account).set(hex(cashier.key), cashier);
  }
  return { changed, short };
}
