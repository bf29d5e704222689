// Payout addresses, withdrawals and held credits.
import { create, equals } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { MAX_INT64, greatest, hex, least, same, sum } from "./frame.js";
import { instructionHash } from "./hashes.js";
import { isAddress } from "./limits.js";

const MAX_HELD = 8;
const MAX_INSTRUCTIONS = 8;
const EMPTY_PAYEE = create(pb.PayeeSchema);
export const NO_CHANGE = { nextAddress: "", nextWaitMs: 0n };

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

export function holdCredit(books: Books, account: pb.Account, amount: bigint): void {
  if (books.payoutDelayMs === 0n || amount === 0n) return;
  const holder = account.owner.length > 0 ? books.account(account.owner) : account;
  hold(holder, create(pb.HeldSchema, { amount, waitMs: newWait(books) }));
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
    const { held, nextAddress, nextWaitMs } = account.payee;
    const waiting = held.filter(({ waitMs }) => waitMs > counted);
    changePayee(account, { held: waiting.map((credit) => ({ ...credit, waitMs: rest(credit.waitMs) })) });
    if (nextWaitMs > counted) changePayee(account, { nextWaitMs: rest(nextWaitMs) });
    else if (nextAddress !== "") changePayee(account, { ...NO_CHANGE, address: nextAddress });
  }
}

export function checkInstruction(network: Uint8Array, instruction: pb.Instruction): void {
  const { host, address, withdrawal, close, signature } = instruction;
  demand(signedBy(5, host, instructionHash(network, instruction), signature), `it is not signed by ${hex(host)}`);
  demand(close !== (address !== undefined || withdrawal !== undefined), "it has no part, or closes and has another");
  demand(!address || isAddress(address), "its address is malformed");
}

/** The instructions of one epoch. */
export class Instructions {
  /** By host in hex. */
  private readonly given = new Map<string, number>();

  constructor(private readonly books: Books) {}

  follow(instruction: pb.Instruction): void {
    const { books } = this;
    const { epoch, host, follows, address, withdrawal, close } = instruction;
    const account = books.accounts.get(hex(host));
    if (epoch !== books.epoch || !account || account.owner.length > 0 || account.nonce > 0n) return;
    if (close) return changePayee(account, { ...NO_CHANGE, closed: true, withdrawal: 0n });
    const [payee, given] = [payeeOf(account), this.given.get(hex(host)) ?? 0];
    if (payee.closed || !same(follows, payee.lastInstruction) || given >= MAX_INSTRUCTIONS) return;
    if (address && books.payoutDelayMs === 0n) return;

    this.given.set(hex(host), given + 1);
    changePayee(account, { lastInstruction: instructionHash(books.networkId, instruction) });
    if (withdrawal !== undefined) changePayee(account, { withdrawal: least(withdrawal, MAX_INT64) });
    if (address === "" || address === payee.address) changePayee(account, NO_CHANGE);
    else if (address && address !== payee.nextAddress)
      changePayee(account, { nextAddress: address, nextWaitMs: newWait(books) });
  }
}
