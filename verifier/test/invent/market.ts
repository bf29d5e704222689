// Random uses of what version 5 added for markets: classes, pools, surprise, absences, payees, tokens and upgrades.
import { create, type MessageInitShape } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { SECRET_BYTES, TEXT_BYTES } from "../../src/addresses.js";
import { MAIN, withShared } from "../../src/classes.js";
import { EMPTY, greatest, hex, same, sha256 } from "../../src/frame.js";
import { HOUR_MS } from "../../src/grants.js";
import * as hashes from "../../src/hashes.js";
import { LATEST_VERSION, MAX_CLAIMS } from "../../src/limits.js";
import { dueTo, payeeOf } from "../../src/payees.js";
import { QUOTA } from "../../src/quota.js";
import type { Dice, Signer } from "./cast.js";
import { Custody } from "./custody.js";
import type { Keyring } from "./keyring.js";
import { seenIndex } from "./operator.js";
import type { Kind, Scene } from "./scene.js";
import { FIRST_STAMP, inventParams, readModule } from "./start.js";
import { Switching } from "./switching.js";

type OrderFields = MessageInitShape<typeof pb.OrderSchema>;

const CLASSES = ["arm", "gpu", "gpu-2"];
const ADDRESSES = ["a@bank", "b/1"];
const TAGS = ["a", "_"].map((letter) => `private:${letter.repeat(43)}`);
/** It fails on some units. */
const MODULE = readModule("patchy");

/** Gives some params a pool, a surprise or a least size. */
export function withMarketSettings(dice: Dice, params: pb.Params): pb.Params {
  const surprise = dice.oneIn(2);
  return {
    ...params,
    rewardPool: dice.pick([0n, 500n, 3000n, 2n ** 60n]),
    poolResets: dice.oneIn(6) ? 1n : 0n,
    smallBelow: dice.pick([0, 0, 2, 5]),
    surprise,
    periodMs: surprise ? 8000n : params.periodMs,
  };
}

/** Puts three funded hosts in a class whose weights were measured under unknown settings. */
export function addClassInOtherUnits(start: pb.Checkpoint): void {
  start.classes = [create(pb.ClassSchema, { name: CLASSES[0], params: start.params })];
  const funded = start.accounts.filter(({ balance }) => balance >= 5000n);
  for (const account of funded.slice(-3)) Object.assign(account, { class: CLASSES[0], weight: 50n });
  for (const account of funded.slice(-2)) account.absence = create(pb.AbsenceSchema, { excusedWeight: 200n });
}

/** Adds a class that has only excused weights, in unknown units. */
export function addLeasedClass(start: pb.Checkpoint): void {
  start.classes.push(create(pb.ClassSchema, { name: CLASSES[2], params: start.params }));
  const absence = create(pb.AbsenceSchema, { leasedUntil: start.epoch + 2n, excusedWeight: 7n });
  const idle = start.accounts.filter(({ balance, weight }) => balance >= 5000n && weight === 0n);
  for (const account of idle.slice(-3))
    Object.assign(account, { class: CLASSES[2], absence, weightedEpoch: start.epoch });
}

/** Leaves a key's quota room for a few orders, since the first item is too old to count. */
export function nearlyUsed({ key }: Signer): pb.Usage[] {
  return [25n, 24n].map((ago) =>
    create(pb.UsageSchema, { key, hour: FIRST_STAMP / HOUR_MS - ago, rows: QUOTA - 100n }),
  );
}

export class Market {
  private readonly tokens: Signer[];
  private readonly custody: Custody;
  private readonly switching: Switching;
  /** The class that each host would like to be in, by key in hex. */
  private readonly wishes = new Map<string, string>();

  constructor(
    private readonly scene: Scene,
    private readonly keyring: Keyring,
  ) {
    this.custody = new Custody(scene, keyring);
    this.switching = new Switching(scene, keyring);
    this.tokens = Array.from({ length: 18 }, () => keyring.newKey());
  }

  /** Mostly the class in which a host can claim. */
  classOf({ key }: Signer): string {
    const { dice, books } = this.scene;
    const account = books.accounts.get(hex(key));
    if (dice.oneIn(30)) return dice.pick([MAIN, ...CLASSES]);
    if (account?.weight) return account.class;
    const names = books.classes.map(({ name }) => name);
    const wish = names.find((name) => name === this.wishes.get(hex(key)) && !dice.oneIn(10)) ?? dice.pick(names);
    this.wishes.set(hex(key), wish);
    return wish;
  }

  /** Adds fields to a command that is yet to be signed. */
  dress(kind: Kind): Kind {
    const { dice, books } = this.scene;
    if (kind.case === "claim") return { ...kind, value: { ...kind.value, knowsNextRules: dice.oneIn(2) } };
    if (kind.case === "heartbeat") {
      const hadChallengeAt = greatest(books.clock.windowAt + dice.pick([-1n, 50n, 51n, 80n, 400n]), 0n);
      return { ...kind, value: { ...kind.value, hadChallengeAt } };
    }
    if (kind.case === "goodbye") {
      const pauseUntil = dice.oneIn(2) ? books.epoch + dice.pick([0n, 1n, 47n]) : 0n;
      const move = !pauseUntil && dice.oneIn(2) && { moves: true, to: dice.pick([MAIN, ...CLASSES]) };
      const fundedIn = books.rules >= 6 ? ([...books.funded.values()].at(-1) ?? books.index) : 0n;
      return { ...kind, value: { ...kind.value, pauseUntil, fundedIn, ...move } };
    }
    if (kind.case !== "order" || !kind.value.params || kind.value.params === books.params) return kind;
    return { ...kind, value: { ...kind.value, params: withMarketSettings(dice, kind.value.params) } };
  }

  commands(): Kind[] {
    const { dice } = this.scene;
    const made: Kind[] = [];
    if (dice.oneIn(4)) made.push(this.order());
    if (dice.oneIn(5)) made.push(...this.instructions());
    if (dice.oneIn(8)) made.push(this.ownerOrder());
    if (dice.oneIn(10)) made.push(this.enrolment());
    if (dice.oneIn(8)) made.push(this.readiness());
    return [...made, ...this.custody.commands(), ...this.switching.commands()];
  }

  private someKey(): Uint8Array {
    const { dice, hosts } = this.scene;
    return dice.pick(dice.oneIn(5) ? this.keyring.owners : hosts).key;
  }

  private accountOf(key: Uint8Array): pb.Account {
    return this.scene.books.accounts.get(hex(key)) ?? create(pb.AccountSchema, { key });
  }

  private order(): Kind {
    const { dice, books } = this.scene;
    const parts: (() => OrderFields)[] = [
      () => this.classOrder(),
      () => ({ transfers: dice.some(() => this.payout()), alreadyPaid: dice.oneIn(4), skipShort: dice.oneIn(2) }),
      () => ({ leases: dice.some(() => ({ host: this.someKey(), epochs: dice.pick([0n, 1n, 2n, 9n, 65_536n]) })) }),
      () => ({ freeze: dice.some(() => this.someKey()).slice(1), thaw: dice.some(() => this.someKey()) }),
    ];
    const order = create(pb.OrderSchema, dice.pick(parts)());
    if (dice.oneIn(4)) order.payoutDelayMs = dice.pick([1n, 3000n, 20_000n]);
    if (dice.oneIn(5)) {
      const epoch = this.scene.lastEpoch + dice.pick([1n, 2n]);
      order.upgrade = create(pb.UpgradeSchema, { version: books.rules + dice.pick([-1, 0, 1, 1, 1, 2]), epoch });
    }
    if (this.scene.version >= 7 && dice.oneIn(books.addressKeys.length > 0 ? 12 : 2))
      order.addressKey = this.addressKey();
    if (this.scene.version >= 7 && dice.oneIn(6)) order.listBackups = this.listings();
    if (dice.oneIn(8)) order.forgetBackup = BigInt(dice.below(12));
    if (dice.oneIn(12)) order.closeBackups = dice.oneIn(2);
    if (this.scene.version >= 6 && dice.oneIn(8))
      order.keeps = dice.pick(["operator key", "recovery", `class ${dice.pick(CLASSES)}`]);
    if (this.scene.version >= 7 && dice.oneIn(60)) order.resetPeak = dice.pick([MAIN, ...CLASSES]);
    if (dice.oneIn(12)) order.holdEpoch = dice.pick([0n, books.epoch]);
    if (dice.oneIn(3) && !order.class && !order.upgrade)
      return this.keyring.give("market", order, dice.pick(this.keyring.payers).key);
    return this.keyring.give("market", order);
  }

  private listings(): pb.ListedBackup[] {
    const { dice, keeper } = this.scene;
    const ids = Array.from({ length: 11 }, (_, i) => BigInt(i + 1)).filter(() => dice.oneIn(4));
    return ids.slice(0, 8).map((id) => create(pb.ListedBackupSchema, { id, loneFeeder: dice.pick([0n, keeper]) }));
  }

  private addressKey(): pb.AddressKey {
    const { dice, books } = this.scene;
    const secret = () => Buffer.alloc(SECRET_BYTES, dice.bytes());
    const readers = dice.some(() => dice.bytes()).sort(Buffer.compare);
    return create(pb.AddressKeySchema, {
      number: BigInt(books.addressKeys.length + dice.pick([1, 1, 1, 0, 2])),
      key: dice.bytes(),
      copies: readers.map((reader) => ({ reader, secret: secret() })),
      earlier: dice.some(secret).slice(1),
    });
  }

  /** From rules 7 it is mostly encrypted, and to the last key. */
  private address(): { address: string; encrypted?: pb.EncryptedAddress } {
    const { dice, books, version } = this.scene;
    if (version < 7 || dice.oneIn(8)) return { address: dice.pick(ADDRESSES) };
    const keyNumber = BigInt(Math.max(books.addressKeys.length + (dice.oneIn(8) ? dice.pick([-1, 1]) : 0), 1));
    const [forPayer, forHolder] = [dice.bytes(), dice.bytes()].map((fill) => Buffer.alloc(TEXT_BYTES, fill));
    const encrypted = create(pb.EncryptedAddressSchema, { keyNumber, forPayer, forHolder });
    return { address: dice.pick(TAGS), encrypted };
  }

  private classOrder(): OrderFields {
    const { dice, books } = this.scene;
    const name = dice.pick(CLASSES);
    const was = books.nextClasses.find((next) => next.name === name)?.params;
    // The first class mostly stays as it is, so that it comes to have committees.
    const steady = name === CLASSES[0] && !dice.oneIn(12);
    if (!steady && dice.oneIn(5)) return { class: name, retireClass: true };
    const params = steady && was ? { ...was } : withMarketSettings(dice, inventParams(dice, 5));
    params.trial = !steady && dice.oneIn(3);
    if (!steady && dice.oneIn(8)) params.maxClaims = MAX_CLAIMS - dice.pick([0, 50, 150]);
    const module = dice.oneIn(5) && (!steady || books.epoch % 3n === 0n) ? MODULE : EMPTY;
    if (module.length > 0) params.puzzle = `wasm:${hex(sha256(module))}`;
    const replacesParams =
      !was === dice.oneIn(8) ? hashes.paramsHash(withShared(was, dice.pick([books.nextParams, books.params]))) : EMPTY;
    return { class: name, params, replacesParams, module: dice.oneIn(4) ? EMPTY : module };
  }

  /** Mostly at the edge of what is due. */
  private payout(): pb.Transfer {
    const { dice, books } = this.scene;
    const payable = [...books.accounts.values()].filter(({ payee }) => payee?.address);
    const account = payable.length > 0 && !dice.oneIn(6) ? dice.pick(payable) : this.accountOf(this.someKey());
    const address = (!dice.oneIn(8) && account.payee?.address) || dice.pick(ADDRESSES);
    const due = dueTo(account, address) ?? 0n;
    return create(pb.TransferSchema, {
      host: account.key,
      address,
      debit: dice.pick([due, due + 1n, due / 8n, 1n]) || 1n,
    });
  }

  /** A chain of them, which may pass the limits, and may come in reverse first. */
  private instructions(): Kind[] {
    const { dice, books } = this.scene;
    const host = this.keyring.secret(this.someKey());
    const dated = this.scene.version >= 6 && !dice.oneIn(3);
    let follows = dice.oneIn(8) ? EMPTY : payeeOf(this.accountOf(host.key)).lastInstruction;
    const chain = Array.from({ length: dice.oneIn(5) ? dice.pick([2, 3, 10, 20]) : 1 }, (): Kind => {
      const epoch = books.epoch + (dice.oneIn(20) ? dice.pick([-1n, 1n]) : 0n);
      const value = create(pb.InstructionSchema, { epoch, host: host.key, follows, close: dice.oneIn(25) });
      if (!value.close && !dice.oneIn(3)) Object.assign(value, dice.oneIn(5) ? { address: "" } : this.address());
      if (!value.close && (value.address === undefined || dice.oneIn(3)))
        value.withdrawal = dice.pick([0n, 80n, 2n ** 64n - 1n]);
      follows = hashes.instructionHash(books.networkId, value);
      if (dated) value.seenIndex = seenIndex(this.scene);
      const signature = host.sign(hashes.instructionHash(books.networkId, value));
      return { case: "instruction", value: { ...value, signature } };
    });
    return dice.oneIn(2) ? chain : [...chain.toReversed(), ...chain];
  }

  private ownerOrder(): Kind {
    const { dice, books } = this.scene;
    const owner = this.accountOf(dice.oneIn(10) ? this.someKey() : dice.pick(this.keyring.owners).key);
    const header = { owner: owner.key, nonce: owner.nonce + 1n, epoch: books.epoch, seenIndex: seenIndex(this.scene) };
    const order = create(pb.OwnerOrderSchema, header);
    if (dice.oneIn(3)) Object.assign(order, this.address());
    if (dice.oneIn(2)) {
      const terms = { machines: dice.pick([0, 1, 2, 4096]), allowance: dice.pick([0n, 150n, 9000n]) };
      const until = books.now + dice.pick([50n, 2000n, 10n ** 9n, 10n ** 9n]);
      order.token = create(pb.TokenSchema, { key: dice.pick(this.tokens).key, ...terms, until });
    }
    const isChanged = (a: pb.Account) => a !== owner && dice.oneIn(same(a.owner, owner.key) ? 2 : 100);
    const changed = dice.oneIn(3) ? [...books.accounts.values()].filter(isChanged) : [];
    order.changes = changed
      .map(({ key }) => key)
      .sort(Buffer.compare)
      .map((machine) => {
        const parts = dice.oneIn(4) ? { newSigner: this.keyring.newKey().key } : { allowance: dice.pick([0n, 700n]) };
        return create(pb.MachineChangeSchema, { machine, ...parts });
      });
    if (!order.token || dice.oneIn(3)) order.withdrawal = dice.pick([0n, 300n, 2n ** 64n - 1n]);
    return this.keyring.signOwnerOrder(order);
  }

  private enrolment(): Kind {
    const { dice, books } = this.scene;
    const owner = this.accountOf(dice.pick(this.keyring.owners).key);
    const token = this.keyring.secret(
      dice.pick<{ key: Uint8Array }>(owner.tokens.length > 0 && !dice.oneIn(8) ? owner.tokens : this.tokens).key,
    );
    const host = dice.oneIn(4) ? dice.pick(this.scene.hosts) : this.keyring.newKey();
    const name = dice.oneIn(3) ? dice.pick(["acme/a", `acme/${books.index}`, "dee"]) : "";
    const epoch = books.epoch + (dice.oneIn(8) ? dice.pick([-1n, 1n]) : 0n);
    const value = create(pb.EnrolmentSchema, { epoch, host: host.key, owner: owner.key, token: token.key, name });
    if (this.scene.version >= 6) value.seenIndex = seenIndex(this.scene);
    const hash = hashes.enrolmentHash(books.networkId, value);
    return { case: "enrolment", value: { ...value, signature: host.sign(hash), tokenSignature: token.sign(hash) } };
  }

  private readiness(): Kind {
    const { dice, keeper } = this.scene;
    // Nobody could replay the rules after the latest, so no keeper says that it knows them.
    const version = Math.min(this.scene.books.rules + dice.pick([0, 1, 1, 1, 1, 2]), LATEST_VERSION);
    const fields = { keeper, version, seenIndex: seenIndex(this.scene) };
    return { case: "readiness", value: create(pb.ReadinessSchema, fields) };
  }
}
