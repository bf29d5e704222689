// Payout addresses, withdrawals and held credits.
import { create, equals } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { checkAddress, isExposed } from "./addresses.js";
import type { Books } from "./books.js";
import { signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { MAX_INT64, greatest, hex, least, same, sum } from "./frame.js";
import { instructionHash } from "./hashes.js";

const MAX_HELD = 8;
const MAX_INSTRUCTIONS = 8;
const MAX_NOTED = 16;
const EMPTY_PAYEE = create(pb.PayeeSchema);
export const NO_CHANGE = { nextAddress: "", nextEncrypted: undefined, nextWaitMs: 0n };

export const payeeOf = ({ payee }: pb.Account) => payee ?? EMPTY_PAYEE;

/** Replaces an account's payee, so that copies of the account keep theirs. */
export function changePayee(account: pb.Account, change: Partial<pb.Payee>): void {
  const payee = { ...payeeOf(account), ...change };
  account.payee = equals(pb.PayeeSchema, payee, EMPTY_PAYEE) ? undefined : payee;
}

/** The part of the free balance that may be paid out. */
export function clearOf(account: pb.Account): bigint {
  const { frozen, held } = payeeOf(account);
  return frozen ? 0n : greatest(account.balance - sum(held, ({ amount }) => amount), 0n);
}

export function dueTo(account: pb.Account, address: string): bigint | undefined {
  const payee = payeeOf(account);
  if (address !== payee.address) return undefined;
  return payee.closed ? clearOf(account) : least(account.earnings + payee.withdrawal, clearOf(account));
}

function countedMs({ start, now }: Books): bigint {
  const { periodMs, workMs, validationMs, escalationMs } = start.params ?? create(pb.ParamsSchema);
  if (start.stamp === 0n) return 0n;
  return least(now - start.stamp, 2n * greatest(periodMs, workMs + validationMs + escalationMs));
}

const newWait = (books: Books) => books.payoutDelayMs + countedMs(books);

export function holdCredit(books: Books, cashier: pb.Account, amount: bigint, delayMs: bigint): void {
  if (delayMs > 0n && amount > 0n) hold(cashier, create(pb.HeldSchema, { amount, waitMs: delayMs + countedMs(books) }));
}

function matches(account: pb.Account, { credit, debit, address }: pb.Transfer): boolean {
  return debit > 0n && debit === payeeOf(account).lastCredit && credit === 0n && address === "";
}

/** Whether a debit must say if it undoes a credit or pays earnings. */
export function needsMark(account: pb.Account | undefined, transfer: pb.Transfer): boolean {
  if (!account?.earnings || !matches(account, transfer) || payeeOf(account).withdrawal > 0n) return false;
  return account.balance + account.bond + account.staked - account.earnings >= transfer.debit;
}

/** Lowers what a cashier holds, for a debit of an account's deposit that is about to be made. */
export function takeBack(cashier: pb.Account, account: pb.Account, transfer: pb.Transfer, byOperator: boolean): void {
  const { held, lastCredit } = payeeOf(cashier);
  const undoes = matches(cashier, transfer);
  const balance = cashier.balance + (cashier === account ? 0n : account.balance);
  const old = undoes ? 0n : greatest(balance - cashier.earnings - sum(held, ({ amount }) => amount), 0n);
  let rest = byOperator ? greatest(transfer.debit - old, 0n) : 0n;
  const left = held.flatMap((credit) => {
    const taken = least(credit.amount, rest);
    rest -= taken;
    return taken < credit.amount ? { ...credit, amount: credit.amount - taken } : [];
  });
  changePayee(cashier, { held: left, lastCredit: undoes ? 0n : lastCredit });
}

export function hold(account: pb.Account, credit: pb.Held): void {
  const { held } = payeeOf(account);
  const last = held.at(-1);
  if (!last || (held.length < MAX_HELD && last.waitMs !== credit.waitMs))
    return changePayee(account, { held: [...held, credit] });
  const joined = {
    amount: least(last.amount + credit.amount, MAX_INT64),
    waitMs: greatest(last.waitMs, credit.waitMs),
  };
  changePayee(account, { held: held.with(-1, { ...last, ...joined }) });
}

/** Counts every wait down at a settlement, and removes the tokens that have ended. */
export function countDown(books: Books): void {
  const counted = countedMs(books);
  const rest = (waitMs: bigint) => least(waitMs - counted, books.payoutDelayMs);
  for (const account of books.accounts.values()) {
    account.tokens = account.tokens.filter(({ until }) => until >= books.now);
    if (!account.payee) continue;
    const { held, nextAddress, nextEncrypted, nextWaitMs } = account.payee;
    const waiting = held.filter(({ waitMs }) => waitMs > counted);
    changePayee(account, { held: waiting.map((credit) => ({ ...credit, waitMs: rest(credit.waitMs) })) });
    if (nextWaitMs > counted) changePayee(account, { nextWaitMs: rest(nextWaitMs) });
    else if (nextAddress !== "") changePayee(account, { ...NO_CHANGE, address: nextAddress, encrypted: nextEncrypted });
  }
}

export function checkInstruction(network: Uint8Array, instruction: pb.Instruction): void {
  const { host, address, withdrawal, close, signature } = instruction;
  demand(signedBy(5, host, instructionHash(network, instruction), signature), `it is not signed by ${hex(host)}`);
  demand(close !== (address !== undefined || withdrawal !== undefined), "it has no part, or closes and has another");
  checkAddress(instruction);
}

/** The instructions of one epoch. */
export class Instructions {
  /** By host in hex. */
  private readonly given = new Map<string, number>();
  /** The entry of each host's last. */
  private readonly givenIn = new Map<string, bigint>();
  /** The hashes of those that had no `seenIndex`. */
  private readonly noted = new Map<string, string[]>();

  constructor(private readonly books: Books) {}

  follow(instruction: pb.Instruction): void {
    const { books } = this;
    const { epoch, seenIndex, host, follows, address, withdrawal, close } = instruction;
    const account = books.accounts.get(hex(host));
    if (epoch !== books.epoch || !account || account.owner.length > 0 || account.nonce > 0n) return;
    if (isExposed(books, instruction)) return;
    const isBefore = (index = 0n) => books.rules >= 6 && seenIndex < index;
    if (seenIndex > books.index || isBefore(books.openedIn.get(hex(host)))) return;
    if (close) return changePayee(account, { ...NO_CHANGE, closed: true, withdrawal: 0n });
    if (isBefore(books.delayedIn) || (seenIndex > 0n && isBefore(this.givenIn.get(hex(host))))) return;
    const [payee, given] = [payeeOf(account), this.given.get(hex(host)) ?? 0];
    const undated = books.rules >= 6 && seenIndex === 0n;
    const [noted, hash] = [this.noted.get(hex(host)) ?? [], hex(instructionHash(books.networkId, instruction))];
    const note = () => void (undated && this.noted.set(hex(host), [...noted, hash]));
    if (payee.closed || (undated && (noted.includes(hash) || noted.length >= MAX_NOTED))) return;
    if (!same(follows, payee.lastInstruction)) return note();
    if (given >= MAX_INSTRUCTIONS) return;
    if ((address || (books.rules >= 6 && withdrawal)) && books.payoutDelayMs === 0n) return;

    note();
    this.given.set(hex(host), given + 1);
    this.givenIn.set(hex(host), books.index);
    changePayee(account, { lastInstruction: instructionHash(books.networkId, { ...instruction, seenIndex: 0n }) });
    if (withdrawal !== undefined) changePayee(account, { withdrawal: least(withdrawal, MAX_INT64) });
    if (address === "" || address === payee.address) changePayee(account, NO_CHANGE);
    else if (address && address !== payee.nextAddress)
      changePayee(account, { nextAddress: address, nextEncrypted: instruction.encrypted, nextWaitMs: newWait(books) });
  }
}
