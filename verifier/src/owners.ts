// Owners' orders, and the sweeps of their machines.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { checkAddress, isExposed } from "./addresses.js";
import { hasMark, type Books } from "./books.js";
import type { Pool } from "./claims.js";
import { cutOff, enrolmentSubject, fleetSubject, isLive, openedSubject, ownerSubject } from "./cutoffs.js";
import { isUsableKey, signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { EMPTY, MAX_INT64, greatest, hex, isRising, least, same, sum } from "./frame.js";
import { HOUR_MS } from "./grants.js";
import { approvalHash, consentHash, enrolmentHash, ownerOrderHash } from "./hashes.js";
import { signedByAny } from "./joint.js";
import { mayApprove, signingKey } from "./keys.js";
import { isName } from "./limits.js";
import { inRange } from "./money.js";
import { NO_CHANGE, changePayee, hold, payeeOf } from "./payees.js";
import { appoint, checkStep, hasOnly, isFrozen, mayAppoint, takeOver } from "./recovery.js";

const MAX_MACHINES = 4096;
const SPARE_ORDERS = 16n;
const MAX_REFUSALS = 16;
const ORDERS_PER_MACHINE = 4n;

/** One fee pays for this many changes. */
const CHANGES_PER_FEE = 128;
const SPARE_CHANGES = 256;
const CHANGES_PER_MACHINE = 4;
const FLEET_STEP = 16;
const MAX_TOKENS = 16;

/** What an order or an enrolment does to one machine. */
type Change = Pick<pb.MachineChange, "machine" | "newSigner" | "allowance">;

const totalOf = (account: pb.Account) => account.balance + account.bond + account.staked;

/** Throws for an order that no keeper logs. */
export function checkOwnerOrder({ networkId, rules }: Books, order: pb.OwnerOrder): void {
  const { owner, machine, consent, name, newSigner, allowance, recovery } = order;
  const [key, hash] = [signingKey(rules, owner, order), ownerOrderHash(networkId, order)];
  demand(owner.length === 32 && signedBy(3, key, hash, order.signature), `it is not signed by ${hex(key)}`);
  checkAddress(order);
  if (recovery) return checkOwnersStep(order, recovery, hash);
  const aboutMachine = !!consent || name !== "" || newSigner.length > 0 || allowance !== undefined;
  const aboutOwner =
    order.address !== "" || order.withdrawal !== undefined || !!order.token || order.changes.length > 0;
  demand(aboutMachine !== aboutOwner, "it has no part, or parts that do not go together");
  if (aboutOwner) return checkOwnParts(order);
  checkChange(owner, order);
  demand(isName(name), "it has a malformed name");
  if (!consent) return;
  demand(same(consent.host, machine) && same(consent.owner, owner), "its consent is for other keys");
  demand(signedBy(3, machine, consentHash(networkId, consent), consent.signature), "its consent is not signed");
  if (consent.approver.length + consent.approval.length === 0) return;
  demand(rules >= 4, "it has a field of version 4");
  demand(
    signedByAny(rules, consent.approver, approvalHash(networkId, consent), consent.approval),
    "its approval is not signed",
  );
}

function checkChange(owner: Uint8Array, { machine, newSigner }: Change): void {
  demand(machine.length === 32 && !same(machine, owner), "it has a malformed key");
  const fresh = isUsableKey(newSigner) && !same(newSigner, machine) && !same(newSigner, owner);
  demand(newSigner.length === 0 || fresh, "its new key is not usable, or not new");
}

function checkOwnParts({ owner, machine, token, changes }: pb.OwnerOrder): void {
  demand(machine.length === 0, "it has a machine");
  demand(!token || (isUsableKey(token.key) && token.machines <= MAX_MACHINES), "its token is malformed");
  demand(
    changes.length <= MAX_MACHINES && isRising(changes.map((c) => c.machine)),
    "its changes are too many, or unsorted",
  );
  for (const change of changes) {
    demand(change.newSigner.length > 0 || change.allowance !== undefined, "a change has no part");
    checkChange(owner, change);
  }
}

function checkOwnersStep(order: pb.OwnerOrder, step: pb.RecoveryStep, hash: Uint8Array): void {
  demand(hasOnly(pb.OwnerOrderSchema, order, "recovery"), "it has a step of recovery and another part");
  checkStep(step, hash);
  const operators = step.keepGrants || step.appoint?.appointer.length || step.appoint?.appointment.length;
  demand(!operators && !(step.takeOver && order.nonce > 0n), "its step is malformed");
}

export function checkEnrolment(network: Uint8Array, enrolment: pb.Enrolment): void {
  const { host, owner, token, name, signature, tokenSignature } = enrolment;
  const hash = enrolmentHash(network, enrolment);
  demand(
    signedBy(5, host, hash, signature) && signedBy(5, token, hash, tokenSignature),
    "it is not signed by both keys",
  );
  demand(owner.length === 32 && !same(host, owner) && isName(name), "it has a malformed key or name");
}

export class Owners {
  /** How many machines each owner has, and its nonce when the epoch opened, by key in hex. */
  private readonly machines = new Map<string, number>();
  private readonly firstNonces = new Map<string, bigint>();
  /** How many of each owner's orders have set its cutoff in this epoch, by subject. */
  private readonly refusals = new Map<string, number>();
  /** By owner in hex. */
  private readonly changesMade = new Map<string, number>();
  private readonly refusedEnrolments = new Map<string, number>();
  /** When each owner's counts of orders and changes start again. */
  private readonly countsEnd = new Map<string, bigint>();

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
    const [owner, subject] = [books.accounts.get(hex(order.owner)), ownerSubject(order.owner)];
    if (!owner) return;
    if (order.recovery?.takeOver) return this.takeOver(order, owner);
    if (!same(order.signer, owner.signer) || isFrozen(books, owner, order.recovery) || isExposed(books, order)) return;
    const fleet = order.changes.length - (order.changes.length % FLEET_STEP);
    const subjects = [subject, fleetSubject(order.owner, fleet)];
    if (order.nonce === 1n) subjects.push(openedSubject(order.owner));
    if (owner.owner.length > 0 || order.nonce <= owner.nonce || !isLive(books, order, subjects)) return;
    if (books.rules >= 6 && this.machinesOf(owner.key) < fleet) return;
    if (this.enter(order, owner, inWorkPhase) || books.rules < 4) return;
    const refusals = (this.refusals.get(subject) ?? 0) + 1;
    this.refusals.set(subject, refusals);
    if (refusals < MAX_REFUSALS) cutOff(books, subject);
    else cutOff(books, subject, books.epoch + 1n, 0n);
  }

  enrol({ epoch, seenIndex, host, owner: ownerKey, token: tokenKey, name }: pb.Enrolment): void {
    const { books } = this;
    const owner = books.accounts.get(hex(ownerKey));
    const token = owner?.tokens.find(({ key, until }) => same(key, tokenKey) && until >= books.now);
    if (!owner || !token || !books.isRecent(epoch)) return;
    const own = enrolmentSubject(ownerKey, host);
    const subjects = seenIndex > 0n ? [own, enrolmentSubject(ownerKey, tokenKey)] : [own];
    if (books.rules >= 6 && (epoch + 1n < books.epoch || !isLive(books, { epoch, seenIndex }, subjects))) return;
    const [machine, change] = [this.accountOf(host), { machine: host, newSigner: EMPTY, allowance: token.allowance }];
    if (same(machine.owner, ownerKey) && (name === "" || name === machine.name)) return;
    const mayGrow = !owner.ban && !books.inShadow;
    const fits = mayGrow && !books.accounts.has(hex(host)) && this.machinesOf(ownerKey) < MAX_MACHINES;
    if (!fits || !this.mayName(name, owner, machine) || !this.canPay(owner, books.params.fee, [change])) {
      const refusals = (this.refusedEnrolments.get(hex(ownerKey)) ?? 0) + 1;
      this.refusedEnrolments.set(hex(ownerKey), refusals);
      if (books.rules >= 6 && refusals <= MAX_REFUSALS) cutOff(books, own);
      return;
    }
    machine.name = name;
    this.adopt(owner, machine);
    this.payFor(owner, books.params.fee, [change], false);
    owner.tokens = tokensWith(owner, { ...token, machines: token.machines - 1 });
  }

  private takeOver(order: pb.OwnerOrder, owner: pb.Account): void {
    if (!takeOver(this.books, owner, order.signer, order)) return;
    owner.tokens = [];
    changePayee(owner, { ...NO_CHANGE, address: "", encrypted: undefined, withdrawal: 0n });
  }

  private enter(order: pb.OwnerOrder, owner: pb.Account, inWorkPhase: boolean): boolean {
    const { books } = this;
    const countsAnew = books.rules >= 6 && books.now >= (this.countsEnd.get(hex(owner.key)) ?? 0n);
    if (countsAnew) {
      this.firstNonces.set(hex(owner.key), owner.nonce);
      this.changesMade.delete(hex(owner.key));
    }
    const machine = order.machine.length > 0 ? this.accountOf(order.machine) : undefined;
    const [fee, changes] = [this.feeOf(order, owner), machine ? [order] : order.changes];
    const allowed = machine
      ? this.mayCommand(order, owner, machine) && this.mayName(order.name, owner, machine)
      : this.maySet(order, owner);
    if (!this.isInTurn(order, owner) || !allowed || !this.canPay(owner, fee, changes)) return false;

    const made = (this.changesMade.get(hex(owner.key)) ?? 0) + order.changes.length;
    if (books.rules >= 6 && made > SPARE_CHANGES + CHANGES_PER_MACHINE * this.machinesOf(owner.key)) return false;

    this.changesMade.set(hex(owner.key), made);
    if (countsAnew) this.countsEnd.set(hex(owner.key), books.now + HOUR_MS);
    owner.nonce = order.nonce;
    owner.lastOrder = ownerOrderHash(books.networkId, order);
    if (machine) machine.name ||= order.name;
    if (machine && order.consent) this.adopt(owner, machine);
    if (order.address !== "") changePayee(owner, { ...NO_CHANGE, address: order.address, encrypted: order.encrypted });
    if (order.withdrawal !== undefined) changePayee(owner, { withdrawal: least(order.withdrawal, MAX_INT64) });
    if (order.token) owner.tokens = tokensWith(owner, order.token);
    if (order.token?.machines && books.rules >= 6) cutOff(books, enrolmentSubject(owner.key, order.token.key));
    if (order.recovery && owner.recovery?.takeoverAt) cutOff(books, ownerSubject(owner.key));
    if (order.recovery) appoint(books, owner, order.recovery);
    this.payFor(owner, fee, changes, inWorkPhase);
    return true;
  }

  /** A key's account, or one that is not in the books yet. */
  private accountOf(key: Uint8Array): pb.Account {
    return this.books.accounts.get(hex(key)) ?? create(pb.AccountSchema, { key });
  }

  private feeOf({ recovery, changes, consent }: pb.OwnerOrder, owner: pb.Account): bigint {
    const { fee } = this.books.params;
    if (recovery) return 0n;
    if (changes.length > 0) return fee * BigInt(Math.ceil(changes.length / CHANGES_PER_FEE));
    return consent || owner.nonce === 0n || this.ordersGiven(owner) >= SPARE_ORDERS ? fee : 0n;
  }

  private lackOf({ machine, allowance = 0n }: Change): bigint {
    return greatest(allowance - totalOf(this.accountOf(machine)), 0n);
  }

  private canPay(owner: pb.Account, fee: bigint, changes: Change[]): boolean {
    return owner.balance >= fee + sum(changes, (change) => this.lackOf(change));
  }

  private adopt(owner: pb.Account, machine: pb.Account): void {
    this.books.accounts.set(hex(machine.key), machine);
    const count = this.machinesOf(owner.key) + 1;
    this.machines.set(hex(owner.key), count);
    if (this.books.rules >= 6 && count % FLEET_STEP === 0) cutOff(this.books, fleetSubject(owner.key, count));
    machine.owner = owner.key;
    for (const credit of payeeOf(machine).held) hold(owner, credit);
    machine.payee = undefined;
  }

  /** Takes a fee, and makes changes that the owner can pay for. */
  private payFor(owner: pb.Account, fee: bigint, changes: Change[], inWorkPhase: boolean): void {
    const { books } = this;
    owner.balance -= fee;
    books.totals.fees += fee;
    for (const change of changes) {
      const [machine, lack] = [books.account(change.machine), this.lackOf(change)];
      if (change.newSigner.length > 0 && !same(change.newSigner, machine.signer)) {
        machine.signer = change.newSigner;
        books.leaving.delete(hex(machine.key));
        if (inWorkPhase) this.pool.refund({ host: machine.key });
      }
      if (change.allowance === undefined) continue;
      owner.balance -= lack;
      machine.balance += lack;
      machine.allowance = change.allowance;
      if (books.rules >= 6) books.funded.set(hex(machine.key), books.index);
      sweep(books, machine);
    }
    if (books.rules >= 4 && fee > owner.earnings) {
      books.uncoveredFees.push({ owner: hex(owner.key), index: books.index, amount: fee - owner.earnings });
    }
    owner.earnings = books.rules < 4 ? least(owner.earnings, owner.balance) : inRange(owner.earnings - fee);
  }

  private mayOwn({ key, weight, nonce, weightedEpoch }: pb.Account): boolean {
    const formerHost = this.books.rules >= 4 && nonce === 0n && weightedEpoch > 0n;
    return weight === 0n && !this.pool.claimOf(key) && !formerHost;
  }

  /** Whether the state allows an order that has no machine. */
  private maySet({ recovery, address, withdrawal, token, changes }: pb.OwnerOrder, owner: pb.Account): boolean {
    if (recovery) return owner.nonce > 0n && mayAppoint(owner, recovery, [owner.key, owner.signer]);
    if (owner.nonce === 0n && !(hasMark(owner.key) && this.mayOwn(owner))) return false;
    if ((address !== "" || (this.books.rules >= 6 && withdrawal)) && this.books.payoutDelayMs === 0n) return false;
    if (owner.payee?.closed && (address !== "" || withdrawal !== undefined)) return false;
    if (token && tokensWith(owner, token).length > MAX_TOKENS) return false;
    return changes.every(({ machine }) => same(this.accountOf(machine).owner, owner.key));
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
    const free = machine.owner.length === 0 && machine.nonce === 0n && !machine.payee?.frozen;
    if (this.books.rules >= 6 && machine.payee?.closed) return false;
    const { rules, accounts, inShadow } = this.books;
    if (owner.ban || (inShadow && !accounts.has(hex(machine.key)))) return false;
    const harmless = !accounts.has(hex(machine.key)) && (owner.nonce > 0n || hasMark(owner.key));
    const approved = rules < 4 || harmless || mayApprove(this.books, consent.approver);
    return (
      free &&
      this.mayOwn(owner) &&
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

function tokensWith({ tokens }: pb.Account, token: pb.Token): pb.Token[] {
  const all = [...tokens.filter(({ key }) => !same(key, token.key)), token];
  return all.filter(({ machines }) => machines > 0).sort((a, b) => Buffer.compare(a.key, b.key));
}

/** The order matters, since an owner's earnings never fall below 0 in between. */
export function sweepAll(books: Books): void {
  for (const [key, account] of [...books.accounts].sort(([a], [b]) => (a < b ? -1 : 1))) {
    if (books.leaving.get(key)?.moves === false && !books.funded.has(key)) account.allowance = 0n;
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
