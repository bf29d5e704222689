// Owners' orders, and the sweeps of their machines.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { hasMark, type Books } from "./books.js";
import type { Pool } from "./claims.js";
import { cutOff, isLive, openedSubject } from "./cutoffs.js";
import { isUsableKey, signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { greatest, hex, least, same } from "./frame.js";
import { approvalHash, consentHash, ownerOrderHash } from "./hashes.js";
import { operatorKey } from "./keys.js";
import { isName } from "./limits.js";
import { inRange } from "./money.js";

const MAX_MACHINES = 4096;
const SPARE_ORDERS = 16n;
const MAX_REFUSALS = 16;
const ORDERS_PER_MACHINE = 4n;

const totalOf = (account: pb.Account) => account.balance + account.bond + account.staked;

/** Throws for an order that no keeper logs. */
export function checkOwnerOrder({ networkId, rules }: Books, order: pb.OwnerOrder): void {
  const { owner, machine, consent, name, newSigner, allowance } = order;
  demand(signedBy(3, owner, ownerOrderHash(networkId, order), order.signature), `it is not signed by ${hex(owner)}`);
  demand(consent || name !== "" || newSigner.length > 0 || allowance !== undefined, "it has no part");
  demand(machine.length === 32 && !same(machine, owner) && isName(name), "it has a malformed key or name");
  const fresh = isUsableKey(newSigner) && !same(newSigner, machine) && !same(newSigner, owner);
  demand(newSigner.length === 0 || fresh, "its new key is not usable, or not new");
  if (!consent) return;
  demand(same(consent.host, machine) && same(consent.owner, owner), "its consent is for other keys");
  demand(signedBy(3, machine, consentHash(networkId, consent), consent.signature), "its consent is not signed");
  if (consent.approver.length + consent.approval.length === 0) return;
  demand(rules >= 4, "it has a field of version 4");
  demand(
    signedBy(3, consent.approver, approvalHash(networkId, consent), consent.approval),
    "its approval is not signed",
  );
}

export class Owners {
  /** How many machines each owner has, and its nonce when the epoch opened, by key in hex. */
  private readonly machines = new Map<string, number>();
  private readonly firstNonces = new Map<string, bigint>();
  /** How many of each owner's orders have set its cutoff in this epoch, by subject. */
  private readonly refusals = new Map<string, number>();

  constructor(
    private readonly books: Books,
    private readonly pool: Pool,
  ) {
    for (const { key, owner, nonce, lastOrder } of books.accounts.values()) {
      demand(nonce > 0n || lastOrder.length === 0, "an account has a last order and no nonce");
      if (nonce > 0n) this.firstNonces.set(hex(key), nonce);
      if (owner.length === 0) continue;
      demand(books.accounts.get(hex(owner))?.nonce && nonce === 0n, "a machine has no owner, or is one");
      this.machines.set(hex(owner), this.machinesOf(owner) + 1);
    }
  }

  /** Enters an order in the books whole, or at most makes it void. */
  carryOut(order: pb.OwnerOrder, inWorkPhase: boolean): void {
    const { books } = this;
    const [owner, subject] = [books.accounts.get(hex(order.owner)), `owner ${hex(order.owner)}`];
    const subjects = order.nonce === 1n ? [subject, openedSubject(order.owner)] : [subject];
    if (!owner || owner.owner.length > 0 || order.nonce <= owner.nonce || !isLive(books, order, subjects)) return;
    if (this.enter(order, owner, inWorkPhase) || books.rules < 4) return;
    const refusals = (this.refusals.get(subject) ?? 0) + 1;
    this.refusals.set(subject, refusals);
    if (refusals < MAX_REFUSALS) cutOff(books, subject);
    else cutOff(books, subject, books.epoch + 1n, 0n);
  }

  private enter(order: pb.OwnerOrder, owner: pb.Account, inWorkPhase: boolean): boolean {
    const { books } = this;
    const machine = books.accounts.get(hex(order.machine)) ?? create(pb.AccountSchema, { key: order.machine });
    if (!this.isInTurn(order, owner) || !this.mayCommand(order, owner, machine)) return false;
    const fee = order.consent || this.ordersGiven(owner) >= SPARE_ORDERS ? books.params.fee : 0n;
    const lack = greatest((order.allowance ?? 0n) - totalOf(machine), 0n);
    if (!this.mayName(order.name, owner, machine) || owner.balance < fee + lack) return false;

    owner.nonce = order.nonce;
    owner.lastOrder = ownerOrderHash(books.networkId, order);
    books.accounts.set(hex(machine.key), machine);
    machine.name ||= order.name;
    if (order.consent) this.machines.set(hex(owner.key), this.machinesOf(owner.key) + 1);
    machine.owner = owner.key;
    owner.balance -= fee + lack;
    machine.balance += lack;
    books.totals.fees += fee;
    if (order.newSigner.length > 0 && !same(order.newSigner, machine.signer)) {
      machine.signer = order.newSigner;
      books.leaving.delete(hex(machine.key));
      if (inWorkPhase) this.pool.refund({ host: machine.key });
    }
    if (order.allowance !== undefined) {
      machine.allowance = order.allowance;
      sweep(books, machine);
    }
    if (books.rules >= 4 && fee > owner.earnings) {
      books.uncoveredFees.push({ owner: hex(owner.key), index: books.index, amount: fee - owner.earnings });
    }
    owner.earnings = books.rules < 4 ? least(owner.earnings, owner.balance) : inRange(owner.earnings - fee);
    return true;
  }

  private machinesOf(owner: Uint8Array): number {
    return this.machines.get(hex(owner)) ?? 0;
  }

  private ordersGiven(owner: pb.Account): bigint {
    return owner.nonce - (this.firstNonces.get(hex(owner.key)) ?? 0n);
  }

  private isInTurn({ nonce }: pb.OwnerOrder, owner: pb.Account): boolean {
    const allowed = SPARE_ORDERS + ORDERS_PER_MACHINE * BigInt(this.machinesOf(owner.key));
    return nonce === owner.nonce + 1n && this.ordersGiven(owner) < allowed;
  }

  private mayCommand({ consent }: pb.OwnerOrder, owner: pb.Account, machine: pb.Account): boolean {
    if (!consent) return same(machine.owner, owner.key);
    const free = machine.owner.length === 0 && machine.nonce === 0n;
    const cold = owner.owner.length === 0 && owner.weight === 0n && !this.pool.has(owner.key);
    const { rules, accounts, network, roster } = this.books;
    const harmless = !accounts.has(hex(machine.key)) && (owner.nonce > 0n || hasMark(owner.key));
    const approved = rules < 4 || harmless || same(consent.approver, operatorKey(network, roster));
    const formerHost = rules >= 4 && owner.nonce === 0n && owner.weightedEpoch > 0n;
    return (
      free &&
      cold &&
      !formerHost &&
      approved &&
      this.machinesOf(owner.key) < MAX_MACHINES &&
      this.books.isRecent(consent.epoch)
    );
  }

  private mayName(name: string, owner: pb.Account, machine: pb.Account): boolean {
    if (name === "" || name === machine.name) return true;
    const unused = ![...this.books.accounts.values()].some((account) => account.name === name);
    return machine.name === "" && unused && owner.name !== "" && name.startsWith(`${owner.name}/`);
  }
}

export function sweepAll(books: Books): void {
  for (const [key, account] of books.accounts) {
    if (books.leaving.has(key)) account.allowance = 0n;
    if (account.owner.length > 0) sweep(books, account);
  }
}

function sweep(books: Books, machine: pb.Account): void {
  const owner = books.account(machine.owner);
  const surplus = greatest(least(totalOf(machine) - machine.allowance, machine.balance), 0n);
  machine.balance -= surplus;
  owner.balance += surplus;
  if (books.rules < 4) owner.earnings += least(surplus, machine.earnings);
  else owner.earnings = inRange(owner.earnings + machine.earnings);
  machine.earnings = 0n;
}
