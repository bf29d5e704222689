// A network that runs without funds beside a market's old system, and the list with which it goes live.
import { create, equals } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { absenceOf, changeAbsence } from "./absences.js";
import { isBanned } from "./bans.js";
import type { Books } from "./books.js";
import { bondOf } from "./claims.js";
import { demand } from "./errors.js";
import { MAX_INT64, greatest, hex, isRising, least, same, sum } from "./frame.js";
import { MAX_TRANSFERS } from "./limits.js";
import { MAX_SCORE } from "./puzzle.js";

const LONGEST_LIST = 2 ** 20;
const AWAITED_EPOCHS = 1440n;
const CANCEL = create(pb.GoLiveSchema, { cancel: true });

export const isInShadow = ({ shadow }: pb.Checkpoint) => shadow?.liveEpoch === 0n;

export function withoutPrices(params: pb.Params): pb.Params {
  return { ...params, shadow: true, fee: 0n, bondFixed: 0n, bondPerUnit: 0n, rewardPerUnit: 0n, rewardPool: 0n };
}

const keysRise = (rows: pb.ImportRow[]) => isRising(rows.map(({ host }) => host));

export function checkGoLive(order: pb.Order): void {
  if (!order.goLive) return;
  if (equals(pb.GoLiveSchema, order.goLive, CANCEL)) return;
  const { listHash, length, firstRow, rows, cancel } = order.goLive;
  const sized = rows.length >= 1 && rows.length <= MAX_TRANSFERS && firstRow + rows.length <= length;
  const keyed = rows.every(({ host }) => host.length === 32) && keysRise(rows);
  demand(!cancel && listHash.length === 32 && length <= LONGEST_LIST && sized && keyed, "its go_live is malformed");
}

/** The shadow that a `go_live` leaves, unless that is refused. */
export function shadowAfter({ shadow, inShadow, accounts }: Books, part: pb.GoLive): pb.Shadow | undefined {
  if (!shadow || !inShadow) return undefined;
  if (part.cancel) return create(pb.ShadowSchema);
  const [{ listHash, length, firstRow }, held] = [part, shadow.rows.length];
  if (firstRow > held || (held > 0 && !(same(listHash, shadow.listHash) && length === shadow.length))) return undefined;
  if (firstRow < held) return shadow;
  const rows = [...shadow.rows, ...part.rows];
  const fits = [sum(rows, (row) => row.balance), sum(rows, (row) => row.weight)].every((total) => total <= MAX_INT64);
  const known = rows.every(({ host }) => accounts.has(hex(host)));
  return fits && known && keysRise(rows) ? create(pb.ShadowSchema, { listHash, length, rows }) : undefined;
}

export function shadowAllows(books: Books, { transfers, goLive }: pb.Order): boolean {
  if (books.inShadow && transfers.some(({ credit }) => credit > 0n)) return false;
  return !goLive || shadowAfter(books, goLive) !== undefined;
}

/** Ends the shadow, if the whole list is held. The accounts are as the settlement leaves them. */
export function goLive(books: Books, payoutOf: (account: pb.Account) => pb.Payout | undefined): void {
  const { shadow, epoch } = books;
  if (!shadow || !books.inShadow || shadow.length === 0 || shadow.rows.length < shadow.length) return;
  const all = shadow.rows.map((row) => {
    const account = books.account(row.host);
    return { row, account, pace: account.weight > 0n ? (payoutOf(account)?.pace ?? 0n) : 0n };
  });
  for (const { name, params } of [{ name: "", params: books.nextParams }, ...books.nextClasses]) {
    const listed = all.filter(({ account }) => account.class === name);
    const joined = listed.filter(({ row, pace }) => row.weight > 0n && pace > 0n);
    const [paces, weights] = [sum(joined, ({ pace }) => pace), sum(joined, ({ row }) => row.weight)];
    for (const { row, account, pace } of listed) {
      if (params) fund(books, params, account, row.balance);
      if (row.weight === 0n || account.nonce > 0n || isBanned(books, account) || params?.trial) continue;
      const worth = least(greatest(paces > 0n ? (row.weight * paces) / weights : 1n, 1n), MAX_SCORE);
      const { excusedWeight, unscaled } = absenceOf(account);
      changeAbsence(account, {
        excusedWeight: greatest(excusedWeight, worth - account.weight),
        unscaled: unscaled || paces === 0n,
        ...(pace === 0n && { awaitedUntil: epoch + AWAITED_EPOCHS }),
      });
      if (pace === 0n) account.weightedEpoch = epoch + 1n;
    }
  }
  books.shadow = { ...shadow, rows: [], liveEpoch: epoch + 1n };
}

function fund({ totals }: Books, params: pb.Params, account: pb.Account, amount: bigint): void {
  totals.credited += amount;
  if (account.owner.length > 0) account.allowance = greatest(account.allowance, amount);
  account.bond = account.weight > 0n ? least(amount, bondOf(params, account.weight)) : 0n;
  account.balance = amount - account.bond;
}
