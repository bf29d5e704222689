// Random grants, recovery keys and takeovers.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { EMPTY, hex } from "../../src/frame.js";
import { isRight } from "../../src/grants.js";
import * as hashes from "../../src/hashes.js";
import { operatorKey } from "../../src/keys.js";
import { nextGeneration } from "../../src/rosters.js";
import { join } from "./keepers.js";
import type { Keyring } from "./keyring.js";
import { seenIndex } from "./operator.js";
import type { Kind, Scene } from "./scene.js";

const RIGHTS = pb.RightSchema.values
  .map(({ number }) => number)
  .filter(Boolean)
  .sort((a, b) => a - b);

export class Custody {
  constructor(
    private readonly scene: Scene,
    private readonly keyring: Keyring,
  ) {}

  commands(): Kind[] {
    const { dice, books } = this.scene;
    const made: Kind[] = [];
    if (dice.oneIn(25)) made.push(this.grant());
    if (dice.oneIn(8)) made.push(this.spend());
    // Every other epoch leaves the recovery key alone, and changes the keepers under it.
    const calm = books.recovery && books.epoch % 2n === 1n;
    if (dice.oneIn(15)) made.push(calm ? this.changeKeepers() : this.operatorsStep());
    if (dice.oneIn(15)) made.push(this.ownersStep());
    if (books.recovery?.key && dice.oneIn(books.recovery.takeoverAt ? 10 : 200))
      made.push(this.recover(books.recovery.key));
    return made;
  }

  private changeKeepers(): Kind {
    const { keyring, scene } = this;
    const { books } = scene;
    if (books.nextRoster?.keepers.length) return join(scene);
    const roster = keyring.roster(scene.group(nextGeneration(books)).roster, books.roster.successions);
    return keyring.give("keepers", create(pb.OrderSchema, { roster }));
  }

  private grant(): Kind {
    const { dice, books } = this.scene;
    const keys = this.keyring.payers.map(({ key }) => key).filter(() => !dice.oneIn(3));
    const grants = keys.sort(Buffer.compare).map((key) => ({
      key,
      rights: dice.oneIn(8) ? [] : RIGHTS.filter((right) => isRight(this.scene.version, right) && !dice.oneIn(4)),
      limit: dice.pick([0n, 100n, 300n, 300n, 2n ** 64n - 1n]),
      until: dice.oneIn(4) ? books.now + 500n : 0n,
      quota: this.scene.version >= 6 ? dice.pick([0n, 0n, 200n, 2000n]) : 0n,
      role: this.scene.version >= 7 ? dice.pick(["", "", "shop", "debit"]) : "",
    }));
    const paymentsKey = dice.oneIn(8) ? dice.pick(this.keyring.payers).key : undefined;
    return this.keyring.give("grant", create(pb.OrderSchema, { grants, paymentsKey }));
  }

  private spend(): Kind {
    const { dice, hosts } = this.scene;
    const transfers = dice.some(() => ({
      host: dice.pick(hosts).key,
      name: dice.oneIn(10) ? `host-${dice.below(9)}` : "",
      credit: dice.pick([0n, 50n, 100n]),
      debit: dice.pick([0n, 0n, 50n, 9000n]),
    }));
    const earnings = dice.oneIn(4);
    const order = create(pb.OrderSchema, {
      transfers,
      earnings,
      deposit: !earnings && dice.oneIn(4),
      skipShort: dice.oneIn(2),
    });
    return this.keyring.give("spend", order, dice.pick(this.keyring.payers).key);
  }

  /** `own` is the holder's key, which it cannot appoint. */
  private step(own: Uint8Array, recovery: pb.Recovery | undefined, next: () => Uint8Array): pb.RecoveryStep {
    const { dice } = this.scene;
    if (recovery && dice.oneIn(3)) return create(pb.RecoveryStepSchema, { takeOver: true });
    const appoint = dice.oneIn(6)
      ? {}
      : { key: dice.oneIn(8) ? own : next(), delayMs: dice.pick([1000n, 1000n, 4000n]) };
    return create(pb.RecoveryStepSchema, {
      appoint,
      countersigner: dice.oneIn(3) ? this.recoveryKey(recovery) : EMPTY,
    });
  }

  /** Mostly the one in force. */
  private recoveryKey(recovery?: pb.Recovery): Uint8Array {
    const chosen = this.scene.dice.oneIn(6) ? recovery?.next : recovery?.key;
    return chosen?.key.length ? chosen.key : this.keyring.newKey().key;
  }

  private countersign(step: pb.RecoveryStep, orderHash: Uint8Array): void {
    if (step.countersigner.length === 0) return;
    step.countersignature = this.keyring.secret(step.countersigner).sign(hashes.countersignedHash(orderHash));
  }

  private operatorsStep(): Kind {
    const { keyring, scene } = this;
    const { dice, books } = scene;
    const holder = operatorKey(books.network, books.roster);
    const step = this.step(holder, books.recovery, () => keyring.newOperatorKey().key);
    step.keepGrants = step.takeOver && dice.oneIn(2);
    if (step.appoint?.key.length) {
      step.appoint.appointer = holder;
      step.appoint.appointment = keyring.secret(holder).sign(hashes.appointmentHash(books.networkId, step.appoint.key));
    }
    const order = create(pb.OrderSchema, {
      id: `step-${books.index}`,
      epoch: books.epoch,
      seenIndex: seenIndex(scene),
      recovery: step,
    });
    this.countersign(step, hashes.orderHash(books.networkId, order));
    return keyring.order(order, step.takeOver ? this.recoveryKey(books.recovery) : holder, true);
  }

  private ownersStep(): Kind {
    const { keyring, scene } = this;
    const { dice, books } = scene;
    const owner = dice.pick(keyring.owners).key;
    const { nonce, recovery, signer } = books.accounts.get(hex(owner)) ?? create(pb.AccountSchema);
    const step = this.step(signer.length > 0 ? signer : owner, recovery, () => keyring.newKey().key);
    const header = { owner, nonce: step.takeOver ? 0n : nonce + 1n, epoch: books.epoch, seenIndex: seenIndex(scene) };
    const order = create(pb.OwnerOrderSchema, { ...header, recovery: step });
    this.countersign(step, hashes.ownerOrderHash(books.networkId, order));
    return keyring.signOwnerOrder(order, step.takeOver ? this.recoveryKey(recovery) : undefined);
  }

  /** The order by which the operator's recovery key ends its takeover, whether or not the time has come. */
  private recover({ key, appointer, appointment }: pb.RecoveryKey): Kind {
    const { keyring, scene } = this;
    const { networkId, roster } = scene.books;
    const hash = hashes.successionHash(networkId, roster.successions.length + 1, key);
    const signatures = {
      signature: appointment,
      acceptance: keyring.secret(key).sign(hash),
      keepersWord: scene.signAsGroup(hashes.recoveredHash(hash)),
    };
    const successions = [...roster.successions, create(pb.SuccessionSchema, { key, appointer, ...signatures })];
    return keyring.give("recover", create(pb.OrderSchema, { roster: keyring.roster(roster, successions) }), key);
  }
}
