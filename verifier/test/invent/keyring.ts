// Random owners' orders and changes of keys, and posts by keys that are in force, replaced or strangers'.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { ORDER_EPOCHS, type Books } from "../../src/books.js";
import { EMPTY, greatest, hex, same } from "../../src/frame.js";
import * as hashes from "../../src/hashes.js";
import { authorOf, mayPost, operatorKey } from "../../src/keys.js";
import { newJointSigner, newSigner, type Signer } from "./cast.js";
import { recall, seenIndex } from "./operator.js";
import { phaseOf } from "./reach.js";
import { dealingFor } from "./dealings.js";
import type { Kind, Scene } from "./scene.js";

const POSTS = ["claim", "opening", "ballot", "goodbye"] as const;
/** More orders in one entry than an owner of a few machines may give in an epoch. */
const BURST = 120;

/** What the invented logs must reach. */
export const SITUATIONS = [
  ...POSTS.flatMap((post) => [`${post} by a later key`, `${post} by a replaced key`]),
  ...["work", "sealed", "validation", "escalation"].map((phase) => `a key replaced in ${phase}`),
  ...["a voided claim", "a voided goodbye", "an adoption", "a named machine", "a refused owner's order"],
  ...["an owner's limit", "earnings swept", "an allowance ended", "a short row", "a debit by the payments key"],
  ...["more by the payments key", "an order by a later key", "an order by a replaced key", "keepers under a later key"],
  "an idle machine that left",
];

const hostOf = (post: pb.Claim | pb.Opening | pb.Ballot | pb.Goodbye) => ("host" in post ? post.host : post.validator);
const machinesOf = (books: Books) => [...books.accounts.values()].filter(({ owner }) => owner.length > 0);

export class Keyring {
  private lastShared?: pb.Order;
  readonly reached = new Set<string>();
  private readonly secrets = new Map<string, Signer>();
  readonly owners: Signer[];
  readonly payers: Signer[];

  constructor(private readonly scene: Scene) {
    for (const signer of [scene.operator, ...scene.hosts, ...scene.payers]) this.secrets.set(hex(signer.key), signer);
    this.owners = [this.newKey(true), this.newKey()];
    this.payers = scene.payers.length > 0 ? scene.payers : [this.newKey(), this.newKey()];
  }

  /** Signs an entry's commands again, mostly with the keys in force, and puts some of its own among them. */
  extend(commands: Kind[]): Kind[] {
    const { dice } = this.scene;
    const own: Kind[] = [];
    if (dice.oneIn(4)) own.push(this.ownerOrder());
    if (own.length > 0) own.push(...this.overtakenRecall());
    if (dice.oneIn(8)) own.push(this.operatorOrder());
    if (dice.oneIn(400)) own.push(...this.burst());
    const signed = commands.map((kind) => this.signAgain(kind));
    // A share rests on the order before it that ends a hold, so that order must count.
    const hasShare = commands.some((kind) => kind.case === "share");
    return !hasShare && dice.oneIn(2) ? [...own, ...signed] : [...signed, ...own];
  }

  /** Has an entry applied, and notes what it reached. */
  watch(entry: pb.Entry, apply: () => void): void {
    const { books, replay } = this.scene;
    const commands = entry.batch?.commands.map(({ kind }) => kind) ?? [];
    const was = new Map([...books.accounts].map(([key, account]) => [key, { ...account }]));
    const [phase, leaving, orders] = [phaseOf(replay), new Set(books.leaving.keys()), new Set(books.orders.keys())];
    const authors = commands.map((kind) => kind.case === "order" && authorOf(books, kind.value));
    const note = (name: string, condition: unknown) => condition && this.reached.add(name);
    for (const kind of commands) {
      if (kind.case !== "claim" && kind.case !== "opening" && kind.case !== "ballot" && kind.case !== "goodbye")
        continue;
      const [host, allowed] = [hostOf(kind.value), mayPost(books, hostOf(kind.value), kind.value)];
      note(`${kind.case} by a ${allowed ? "later" : "replaced"} key`, was.get(hex(host))?.signer.length);
    }
    apply();

    for (const now of machinesOf(books)) {
      const then = was.get(hex(now.key));
      const replaced = !same(now.signer, then?.signer ?? EMPTY);
      note(`a key replaced in ${phase}`, replaced);
      note("a voided claim", replaced && then?.staked && !now.staked && phaseOf(replay) === "work");
      note("a voided goodbye", leaving.has(hex(now.key)) && !books.leaving.has(hex(now.key)));
      note("an adoption", !then?.owner.length);
      note("a named machine", now.name.includes("/"));
      note("an allowance ended", replay.result && then?.allowance && !now.allowance);
      const idle = then?.allowance && !then.weight && !then.staked;
      note("an idle machine that left", replay.result && idle && leaving.has(hex(now.key)));
      note("earnings swept", replay.result && books.account(now.owner).earnings);
    }
    commands.forEach((kind, i) => {
      if (kind.case === "ownerOrder") {
        const [then, now] = [was, books.accounts].map((accounts) => accounts.get(hex(kind.value.owner))?.nonce ?? 0n);
        note("a refused owner's order", then === now);
        note("an owner's limit", commands.length >= BURST && then !== now && kind.value.nonce > (now ?? 0n));
      }
      if (kind.case !== "order") return;
      const { id, signer, roster } = kind.value;
      const done = !orders.has(id) && books.orders.has(id);
      note("a short row", done && books.orders.get(id)?.short.length);
      note("a debit by the payments key", done && authors[i] === "payments");
      note("more by the payments key", signer.length && same(signer, books.paymentsKey) && !authors[i]);
      note("an order by a later key", done && signer.length && authors[i] === "operator");
      note("an order by a replaced key", !signer.length && !authors[i]);
      note("keepers under a later key", done && roster?.successions.length && id.startsWith("order-"));
    });
  }

  newKey(marked = false): Signer {
    const signer = newSigner(this.scene.dice, marked);
    this.secrets.set(hex(signer.key), signer);
    return signer;
  }

  secret(key: Uint8Array): Signer {
    const signer = this.secrets.get(hex(key));
    if (!signer) throw new Error(`no secret for ${hex(key)}`);
    return signer;
  }

  /** Mostly by the key in force, and otherwise by the first key or a stranger's. */
  private signed<M>(message: M, hash: Uint8Array, first: Uint8Array, inForce: Uint8Array, sound = false): M {
    const { dice } = this.scene;
    const key = !sound && dice.oneIn(8) ? dice.pick([first, first, dice.pick(this.payers).key]) : inForce;
    return { ...message, signer: same(key, first) ? EMPTY : key, signature: this.secret(key).sign(hash) };
  }

  private signAgain(kind: Kind): Kind {
    const { accounts, networkId: id } = this.scene.books;
    const post = <M extends Parameters<typeof hostOf>[0]>(value: M, hash: (id: Uint8Array, m: M) => Uint8Array) => {
      const signer = accounts.get(hex(hostOf(value)))?.signer;
      return this.signed(value, hash(id, value), hostOf(value), signer?.length ? signer : hostOf(value));
    };
    if (kind.case === "claim") return { ...kind, value: post(kind.value, hashes.claimHash) };
    if (kind.case === "opening") return { ...kind, value: post(kind.value, hashes.openingHash) };
    if (kind.case === "ballot") return { ...kind, value: post(kind.value, hashes.ballotHash) };
    if (kind.case === "goodbye") return { ...kind, value: post(kind.value, hashes.goodbyeHash) };
    if (kind.case !== "order") return kind;
    const { dice, books } = this.scene;
    const { roster, id: orderId } = kind.value;
    if (orderId.startsWith("release-")) return this.order(kind.value, undefined, true);
    const successions = dice.oneIn(6) ? [] : books.roster.successions;
    const skipShort = dice.oneIn(2) && kind.value.leaveOut.length === 0;
    return this.order({ ...kind.value, skipShort, roster: roster && this.roster(roster, successions) });
  }

  /** In a market it may be a joint key. */
  newOperatorKey(): Signer {
    const { dice, isMarket } = this.scene;
    if (!isMarket || dice.oneIn(2)) return this.newKey();
    const signer = newJointSigner(dice, dice.pick([1, 2]), dice.pick([2, 3]));
    this.secrets.set(hex(signer.key), signer);
    return signer;
  }

  /** Dates an order, and mostly has the given key or the operator's sign it. */
  give(name: string, order: pb.Order, by?: Uint8Array): Kind {
    const { index, epoch } = this.scene.books;
    // Keys of several roles then meet under one ID, some with the same content.
    const shared = this.scene.version >= 7 && order.transfers.length > 0 && this.scene.dice.oneIn(2);
    const id = shared ? `shared-${index / 16n}` : `${name}-${index}`;
    const earlier = this.lastShared?.id === id && this.scene.dice.oneIn(2) ? this.lastShared : undefined;
    // These are the same amounts as other content.
    const isCredit = earlier?.transfers.every(({ debit }) => debit === 0n) && !earlier.deposit;
    if (earlier) order = { ...earlier, transfers: earlier.transfers.toReversed() };
    if (isCredit) order.earnings = !order.earnings;
    if (shared) this.lastShared = { ...order, id };
    return this.order({ ...order, id, epoch, seenIndex: seenIndex(this.scene) }, by);
  }

  order(value: pb.Order, by?: Uint8Array, sound = false): Kind {
    const { network, networkId, roster } = this.scene.books;
    value.dealing = dealingFor(this.scene, value);
    if (
      this.scene.isMarket &&
      value.roster?.commits.length &&
      value.roster.generation > roster.generation &&
      !this.scene.dice.oneIn(3)
    )
      value.prepared = this.scene.signAsGroup(hashes.preparedHash(networkId, value.roster, value.dealing));
    const hash = hashes.orderHash(networkId, value);
    return {
      case: "order",
      value: this.signed(value, hash, network.operatorKey, by ?? operatorKey(network, roster), sound),
    };
  }

  roster(keepers: pb.Roster, successions: pb.Succession[]): pb.Roster {
    const { network, networkId } = this.scene.books;
    const roster = { ...keepers, successions };
    if (roster.commits.length === 0) return roster;
    const signature = this.secret(operatorKey(network, roster)).sign(hashes.orderedRosterHash(networkId, roster));
    return { ...roster, signature };
  }

  private operatorOrder(): Kind {
    const { dice, books, hosts } = this.scene;
    const order = create(pb.OrderSchema, { id: `keys-${books.index}`, epoch: books.epoch, skipShort: dice.oneIn(2) });
    order.seenIndex = seenIndex(this.scene);
    order.earnings = this.scene.version >= 4 && dice.oneIn(3);
    const transfer = (host: Signer, fields: Partial<pb.Transfer>) => ({
      ...create(pb.TransferSchema, { host: host.key }),
      ...fields,
    });
    const choice = dice.below(12);
    if (choice < 3) {
      order.transfers = this.owners.map((owner, i) => transfer(owner, { credit: 900n, name: i === 0 ? "acme" : "" }));
    } else if (choice < 5) {
      order.paymentsKey = dice.oneIn(5) ? EMPTY : dice.pick(this.payers).key;
    } else if (choice < 6 && books.roster.successions.length < 8) {
      order.roster = this.handOver();
    } else {
      const debit = () => ({ debit: dice.pick([1n, 40n, 40n, 9000n]), name: dice.oneIn(12) ? "cy" : "" });
      order.transfers = [dice.pick(hosts), dice.pick([...hosts, ...this.owners])].map((host) =>
        transfer(host, debit()),
      );
      if (dice.oneIn(6)) order.transfers.push(transfer(dice.pick(hosts), { credit: dice.pick([0n, 5n]) }));
      if (dice.oneIn(8)) order.holdEpoch = 0n;
      if (this.scene.version === 4 && dice.oneIn(10)) order.recall = recall(this.scene);
      if (this.scene.version >= 5 && dice.oneIn(10)) order.forgetBackup = 1n;
      return this.order(order, books.paymentsKey.length > 0 ? books.paymentsKey : undefined);
    }
    return this.order(order);
  }

  /** Now and then, a recall for the owners that has not seen the fees of its own entry. */
  private overtakenRecall(): Kind[] {
    const { books, version } = this.scene;
    if (version !== 4 || books.index % 3n !== 0n) return [];
    const earnings = this.owners.map(({ key }) => ({ host: key, amount: 5n }));
    const fields = { id: `recall-${books.index}`, epoch: books.epoch, seenIndex: books.index, recall: { earnings } };
    return [this.order(create(pb.OrderSchema, fields), undefined, true)];
  }

  /** Mostly the roster in force, with one more succession. */
  private handOver(): pb.Roster {
    const { dice, books } = this.scene;
    const { successions, generation } = books.roster;
    const [last, next] = [this.secret(operatorKey(books.network, books.roster)), this.newOperatorKey()];
    const hash = hashes.successionHash(books.networkId, successions.length + 1, next.key);
    const added = create(pb.SuccessionSchema, {
      key: next.key,
      signature: last.sign(hash),
      acceptance: next.sign(hash),
    });
    const keepers = dice.oneIn(6) ? this.scene.group(generation + 1n).roster : books.roster;
    return this.roster(keepers, [...successions, added]);
  }

  private ownerOrder(): Kind {
    const { dice, books, hosts } = this.scene;
    const owner = dice.oneIn(10) ? dice.pick(hosts) : dice.pick(this.owners);
    const owned = machinesOf(books).filter((account) => same(account.owner, owner.key));
    const others = [...hosts, ...this.owners].filter((other) => other !== owner);
    const adopts = owned.length === 0 || dice.oneIn(8);
    const machine = this.secret((adopts || dice.oneIn(10) ? dice.pick(others) : dice.pick(owned)).key);
    const someEpoch = () =>
      greatest(1n, books.epoch - (dice.oneIn(8) ? dice.pick([-1n, ORDER_EPOCHS, ORDER_EPOCHS + 1n]) : 0n));
    const nonce = (books.accounts.get(hex(owner.key))?.nonce ?? 0n) + (dice.oneIn(10) ? dice.pick([0n, 2n]) : 1n);
    const order = create(pb.OwnerOrderSchema, { owner: owner.key, nonce, epoch: someEpoch(), machine: machine.key });
    order.seenIndex = seenIndex(this.scene);
    if (adopts) {
      const consent = create(pb.ConsentSchema, { epoch: someEpoch(), host: machine.key, owner: owner.key });
      order.consent = { ...consent, signature: machine.sign(hashes.consentHash(books.networkId, consent)) };
      if (this.scene.version >= 4 && !dice.oneIn(6)) this.approve(order.consent);
    }
    if (dice.oneIn(5)) order.name = dice.pick(["acme/a", "acme/b", "acme/c", "/a", "dee"]);
    if (dice.oneIn(2)) order.newSigner = this.newKey().key;
    if (dice.oneIn(6)) order.newSigner = books.accounts.get(hex(machine.key))?.signer ?? EMPTY;
    if (order.newSigner.length === 0 || dice.oneIn(3))
      order.allowance = dice.pick([0n, 150n, 700n, 700n, 2000n, 9000n]);
    return this.signOwnerOrder(order);
  }

  /** Mostly by the operator's key in force. */
  private approve(consent: pb.Consent): void {
    const { dice, books } = this.scene;
    const others = [books.network.operatorKey, consent.host, ...[...books.grants.values()].map(({ key }) => key)];
    consent.approver = dice.oneIn(6) ? dice.pick(others) : operatorKey(books.network, books.roster);
    consent.approval = this.secret(consent.approver).sign(hashes.approvalHash(books.networkId, consent));
  }

  private burst(): Kind[] {
    const { books } = this.scene;
    const [machine] = machinesOf(books);
    if (!machine) return [];
    const { nonce, key } = books.account(machine.owner);
    const seen = this.scene.version >= 4 ? books.index : 0n;
    return Array.from({ length: BURST }, (_, i) => {
      const fields = { owner: key, epoch: books.epoch, machine: machine.key, allowance: 0n, seenIndex: seen };
      return this.signOwnerOrder(create(pb.OwnerOrderSchema, { ...fields, nonce: nonce + 1n + BigInt(i) }));
    });
  }

  /** By the given key, or else mostly by the owner's key in force. */
  signOwnerOrder(order: pb.OwnerOrder, by?: Uint8Array): Kind {
    const { accounts, networkId } = this.scene.books;
    const account = accounts.get(hex(order.owner));
    const later = by ?? (account?.nonce ? account.signer : EMPTY);
    const hash = hashes.ownerOrderHash(networkId, order);
    return {
      case: "ownerOrder",
      value: this.signed(order, hash, order.owner, later.length > 0 ? later : order.owner, later.length === 0),
    };
  }
}
