// The state that outlives an epoch: accounts, totals, settings and the chain of facts.
import { clone, create, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Activation } from "./activation.js";
import { checkAddressKey } from "./addresses.js";
import { backupsOf } from "./backups.js";
import { isBlsKey, threshold } from "./bls.js";
import { keepOrder } from "./roles.js";
import { MAIN, checkClasses, withShared, type MachineClass } from "./classes.js";
import { ENROLMENT } from "./cutoffs.js";
import { demand } from "./errors.js";
import { EMPTY, MAX_INT64, hex, least, same } from "./frame.js";
import { checkGrants, noteFormerGrants, stillCounts } from "./grants.js";
import { chainFact, checkpointHash, holdersHash, networkId } from "./hashes.js";
import { checkParams } from "./limits.js";
import { isModuleOf, type Puzzle } from "./puzzle.js";
import { ServiceClock } from "./service.js";
import { isInShadow, withoutPrices } from "./shadow.js";
import { Timetable } from "./timetable.js";

const KNOWN_EPOCHS = 4n;
const MAX_KEEPERS = 64;
const TOTALS = ["credited", "debited", "rewarded", "fees", "burnt"] as const;

/** For how many epochs an order may be carried out after it is signed. Before rules 4 its ID is then kept as long. */
export const ORDER_EPOCHS = 1440n;

/** Whether a host recently had a claim accepted, or under rules 1 and 2 held weight. */
export function isKnown(account: pb.Account, epoch: bigint): boolean {
  return account.weightedEpoch !== 0n && account.weightedEpoch + KNOWN_EPOCHS > epoch;
}

/** Whether a key ends as those of owners do. */
export const hasMark = (key: Uint8Array) => hex(key).endsWith("000");

/** Whether a roster is a group that holds the network's key with a majority threshold. */
export function isRoster({ keepers, commits }: pb.Roster, groupKey: Uint8Array): boolean {
  const rising = keepers.every((keeper, i) => keeper.id > (keepers[i - 1]?.id ?? 0n));
  const sized = keepers.length >= 1 && keepers.length <= MAX_KEEPERS && commits.length === threshold(keepers.length);
  return rising && sized && commits.every((commit, i) => isBlsKey(commit) && (i > 0 || same(commit, groupKey)));
}

/** Starts from one checkpoint and ends in the next. */
export class Books {
  readonly networkId: Uint8Array;
  readonly startHash: Uint8Array;
  readonly epoch: bigint;
  readonly timetable: Timetable;
  readonly clock = new ServiceClock(this);
  /** Not yet reduced modulo 2^64. */
  readonly totals: pb.Totals;
  /** By key in hex. */
  readonly accounts: Map<string, pb.Account>;
  /** The first order under an ID is filed by that, and each later one by a key that no ID can be. */
  readonly orders = new Map<string, pb.PastOrder>();
  /** By subject, in the order in which they were set. */
  readonly cutoffs: Map<string, pb.Cutoff>;
  readonly backups: ReturnType<typeof backupsOf>;
  /** The key of each keeper that may sign this epoch's batches, by ID. */
  readonly signers = new Map<bigint, Uint8Array>();
  /** This epoch's facts so far. */
  readonly facts: pb.Fact[] = [];
  /** The goodbyes that count, by key in hex. */
  readonly leaving = new Map<string, pb.Goodbye>();
  /** The entry of each machine's last allowance in this epoch, unless a goodbye has counted since, by key in hex. */
  readonly funded = new Map<string, bigint>();
  /** What an upgrade to rules 3 has paid each account, by key in hex. */
  readonly backPay = new Map<string, bigint>();
  /** What owners' earnings did not cover of their fees in this epoch. The owner is a key in hex. */
  readonly uncoveredFees: { owner: string; index: bigint; amount: bigint }[] = [];
  /** The entries of this epoch in which transfers opened accounts, by key in hex. */
  readonly openedIn = new Map<string, bigint>();
  /** The classes whose peaks an order of this epoch has reset. */
  readonly resetPeaks = new Set<string>();
  /** The entry of this epoch that set the first payout delay. */
  delayedIn = 0n;
  /** The version of the rules in force. */
  rules: number;
  params: pb.Params;
  nextParams: pb.Params;
  /** The modules that those two name. Each is empty if its puzzle is built in. */
  module: Uint8Array;
  nextModule: Uint8Array;
  /** The next epoch's, in order of name and without the main one. Their shared settings and origins are not kept up. */
  nextClasses: pb.Class[];
  origin: pb.TableOrigin;
  roster: pb.Roster;
  /** The one that waits for a join. A cancelled one has no keepers. */
  nextRoster: pb.Roster | undefined;
  /** Those of the two rosters. */
  dealing: pb.Dealing | undefined;
  nextDealing: pb.Dealing | undefined;
  holdEpoch: bigint;
  /** Empty if there is none. */
  paymentsKey: Uint8Array;
  /** By key in hex. */
  grants: Map<string, pb.Grant>;
  readonly formerGrants: Map<string, pb.Grant>;
  usage: pb.Usage[];
  /** The rows that each key has listed in this epoch, and the hour of its first order, by key in hex. */
  readonly epochUses = new Map<string, { rows: number; firstHour: bigint }>();
  /** The operator's. */
  recovery: pb.Recovery | undefined;
  payoutDelayMs: bigint;
  readonly addressKeys: pb.AddressKey[];
  readonly activation: Activation;
  shadow: pb.Shadow | undefined;
  readonly inShadow: boolean;
  /** The index and stamp of the entry being applied. */
  index: bigint;
  now: bigint;

  constructor(
    readonly network: pb.Network,
    readonly start: pb.Checkpoint,
  ) {
    const { params, roster, totals, accounts, orders, tableOrigin } = clone(pb.CheckpointSchema, start);
    demand(params, "it has no params");
    checkParams(start.version, params);
    demand(isModuleOf(params.puzzle, start.module), "it does not have the module that its params name");
    checkClasses(start, params);
    checkGrants(start.version, start.grants, true);
    const usesVersion2 = start.dueAt !== 0n || tableOrigin || accounts.some((account) => account.unpaid > 0n);
    demand(start.version > 1 || !usesVersion2, "it has a field that version 1 lacks");
    demand(start.version < 3 || accounts.every(({ unpaid }) => unpaid === 0n), "it has an unpaid reward");
    demand(start.version >= 3 || holdersHash(start).length === 0, "it has a field of version 3");
    demand(start.version >= 4 || start.cutoffs.length === 0, "it has a field of version 4");
    demand(start.version >= 5 || start.backups.length === 0, "it has a field of version 5");
    demand(roster && isRoster(roster, network.groupKey), "its roster is no group with the network's key");
    demand(
      accounts.every(
        (a, i) => a.staked === 0n && (i === 0 || Buffer.compare(accounts[i - 1]?.key ?? a.key, a.key) < 0),
      ),
      "its accounts are out of order, or have a stake",
    );
    this.networkId = networkId(network);
    this.startHash = checkpointHash(start);
    this.epoch = start.epoch;
    this.rules = start.version;
    this.shadow = start.shadow;
    this.inShadow = isInShadow(start);
    this.params = this.inForce(params);
    this.nextParams = params;
    this.module = this.nextModule = start.module;
    this.origin = tableOrigin ?? create(pb.TableOriginSchema);
    this.timetable = new Timetable(params, start.dueAt);
    this.totals = totals ?? create(pb.TotalsSchema);
    this.accounts = new Map(accounts.map((account) => [hex(account.key), account]));
    for (const order of orders) keepOrder(this, order);
    this.cutoffs = new Map(start.cutoffs.map((cutoff) => [cutoff.subject, cutoff]));
    const next = start.nextRoster;
    demand(!next || (start.version >= 4 && next.generation > roster.generation), "it cannot have that next roster");
    demand(
      !next?.keepers.length || isRoster(next, network.groupKey),
      "its next roster is no group with the network's key",
    );
    this.roster = roster;
    this.nextRoster = next;
    this.dealing = start.dealing;
    this.nextDealing = start.nextDealing;
    this.addSigners();
    this.backups = backupsOf(this);
    this.holdEpoch = start.holdEpoch;
    this.paymentsKey = start.paymentsKey;
    this.nextClasses = start.classes;
    this.grants = new Map(start.grants.map((grant) => [hex(grant.key), grant]));
    this.formerGrants = new Map(start.formerGrants.map((grant) => [hex(grant.key), grant]));
    this.usage = start.usage;
    this.recovery = start.recovery;
    this.payoutDelayMs = start.payoutDelayMs;
    this.addressKeys = [...start.addressKeys];
    this.addressKeys.forEach(checkAddressKey);
    demand(
      this.addressKeys.every(({ number }, i) => number === BigInt(i + 1)),
      "its address keys are misnumbered",
    );
    this.activation = new Activation(this);
    this.index = start.index;
    this.now = start.stamp;
    const sum = accounts.reduce((total, account) => total + account.balance + account.bond, 0n);
    demand(sum === this.held && sum <= MAX_INT64, "its totals are not those of its accounts");
    demand(!this.inShadow || sum === 0n, "it is in shadow, and holds funds");
  }

  /** The open epoch's, with the main one first. */
  get classes(): MachineClass[] {
    const others = this.start.classes.map(({ name, params, module, tableOrigin = create(pb.TableOriginSchema) }) => ({
      name,
      params: this.inForce(withShared(params, this.params)),
      module,
      origin: tableOrigin,
    }));
    return [{ name: MAIN, params: this.params, module: this.module, origin: this.origin }, ...others];
  }

  /** Some params as the open epoch would have them. */
  inForce(params: pb.Params): pb.Params {
    return this.inShadow ? withoutPrices(params) : params;
  }

  /** The class of a sealed claim or of an account, which the epoch always has. */
  classOf(member: { class: string }): MachineClass {
    const found = this.classes.find(({ name }) => name === member.class);
    demand(found, `there is no class ${member.class}`);
    return found;
  }

  puzzleOf(claim: { class: string }): Puzzle {
    const { params, module } = this.classOf(claim);
    return { puzzle: params.puzzle, cost: params.cost, module };
  }

  /** Before rules 5, totals have no high parts. */
  forgetCarries(): void {
    for (const name of TOTALS) this.totals[name] = wrap(this.totals[name]);
  }

  revokeAll(): void {
    noteFormerGrants(this, new Map());
    this.grants.clear();
    this.paymentsKey = EMPTY;
  }

  get onHold(): boolean {
    return this.holdEpoch !== 0n && this.holdEpoch <= this.epoch;
  }

  /** How much more may be credited or rewarded. */
  get room(): bigint {
    return MAX_INT64 - (this.rules === 1 ? this.totals.credited + this.totals.rewarded : this.held);
  }

  private get held(): bigint {
    const { credited, rewarded, debited, fees, burnt } = this.totals;
    return wrap(credited + rewarded - debited - fees - burnt);
  }

  /** The account of a validator or a claimant, which always has one. */
  account(key: Uint8Array): pb.Account {
    const account = this.accounts.get(hex(key));
    if (!account) throw new Error(`host ${hex(key)} has no account`);
    return account;
  }

  /** Pays as much of a reward as there is room for, and returns that. */
  reward(account: pb.Account, due: bigint): bigint {
    const paid = least(due, this.room);
    account.balance += paid;
    this.totals.rewarded += paid;
    return paid;
  }

  /** Whether something that was signed in an epoch may still be carried out. */
  isRecent(signedIn: bigint): boolean {
    return signedIn <= this.epoch && signedIn + ORDER_EPOCHS >= this.epoch;
  }

  isKeeper(id: bigint): boolean {
    return this.roster.keepers.some((keeper) => keeper.id === id);
  }

  /** Makes signers of the keepers of the roster and the next one. */
  addSigners(): void {
    for (const { id, key } of [...this.roster.keepers, ...(this.nextRoster?.keepers ?? [])]) this.signers.set(id, key);
  }

  /** Makes the next fact, at the present stamp. */
  record(content: MessageInitShape<typeof pb.FactSchema>): pb.Fact {
    const fact = create(pb.FactSchema, content);
    fact.seq = this.start.factCount + BigInt(this.facts.length);
    fact.epoch = this.epoch;
    fact.stamp = this.now;
    this.facts.push(fact);
    return fact;
  }

  /** The checkpoint that a settled epoch ends in. `origins` are those of its classes' next tables, by name. */
  close(origins: ReadonlyMap<string, pb.TableOrigin>): pb.Checkpoint {
    const epoch = this.epoch + 1n;
    const holds = (a: pb.Account) =>
      a.balance > 0n ||
      a.bond > 0n ||
      a.weight > 0n ||
      this.inShadow ||
      a.ban ||
      a.payee?.frozen ||
      a.payee?.closed ||
      (this.rules >= 6 && a.payee?.address);
    const markedHost = (a: pb.Account) => this.rules >= 4 && a.weightedEpoch > 0n && hasMark(a.key);
    const accounts = [...this.accounts.values()]
      .filter((a) => holds(a) || isKnown(a, epoch) || a.owner.length > 0 || a.nonce > 0n || markedHost(a))
      .sort((a, b) => Buffer.compare(a.key, b.key));
    const lasts = (since: { epoch: bigint }) => since.epoch + ORDER_EPOCHS >= epoch;
    const orders = [...this.orders.values()].filter((order) => this.rules >= 4 || lasts(order));
    const totals = create(pb.TotalsSchema);
    for (const name of TOTALS) {
      totals[name] = wrap(this.totals[name]);
      totals[`${name}High`] = wrap(this.totals[`${name}High`] + (this.totals[name] >> 64n));
    }
    return create(pb.CheckpointSchema, {
      ...this.activation.close(),
      epoch,
      index: this.index,
      stamp: this.now,
      params: this.nextParams,
      module: this.nextModule,
      roster: this.roster,
      ...(this.nextRoster && { nextRoster: this.nextRoster }),
      dealing: this.dealing,
      nextDealing: this.nextDealing,
      holdEpoch: this.holdEpoch,
      paymentsKey: this.paymentsKey,
      classes: this.nextClasses.map(({ name, params, module }) => ({
        name,
        params: withShared(params, this.nextParams),
        module,
        tableOrigin: origins.get(name),
      })),
      grants: [...this.grants.values()].sort((a, b) => Buffer.compare(a.key, b.key)),
      formerGrants: [...this.formerGrants.values()]
        .filter(({ spent }) => spent.some((s) => stillCounts(s, this.now)))
        .sort((a, b) => Buffer.compare(a.key, b.key)),
      usage: this.usage,
      recovery: this.recovery,
      payoutDelayMs: this.payoutDelayMs,
      addressKeys: this.addressKeys,
      shadow: this.shadow,
      accounts,
      totals,
      factCount: this.start.factCount + BigInt(this.facts.length),
      factsHash: this.facts.reduce((chain, fact) => chainFact(this.networkId, chain, fact), this.start.factsHash),
      orders,
      cutoffs: [...this.cutoffs.values()].filter((c) =>
        c.subject.startsWith(ENROLMENT) ? c.epoch === this.epoch : lasts(c),
      ),
      ...this.backups.close(),
      previousHash: this.startHash,
      ...(this.rules > 1 && { dueAt: this.timetable.nextDueAt, tableOrigin: origins.get(MAIN) }),
    });
  }
}

function wrap(total: bigint): bigint {
  return BigInt.asUintN(64, total);
}
