// Random bans, and lists with which a network in shadow goes live.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { MAX_INT64, compare, hex } from "../../src/frame.js";
import type { Keyring } from "./keyring.js";
import type { Kind, Scene } from "./scene.js";

/** Takes all funds from a first checkpoint, and puts it in shadow. */
export function putInShadow(start: pb.Checkpoint): void {
  for (const account of start.accounts) Object.assign(account, { balance: 0n, bond: 0n });
  Object.assign(start, { totals: create(pb.TotalsSchema), shadow: create(pb.ShadowSchema) });
}

export class Switching {
  private list?: Pick<pb.GoLive, "listHash" | "length" | "rows">;

  constructor(
    private readonly scene: Scene,
    private readonly keyring: Keyring,
  ) {}

  commands(): Kind[] {
    const { dice, books, version, lastEpoch } = this.scene;
    if (version < 7) return [];
    const made: Kind[] = [];
    if (dice.oneIn(25)) made.push(this.bans());
    if (books.inShadow && dice.oneIn(20)) made.push(this.admission());
    // Some epochs pass before the list, and some after it.
    if (books.shadow && books.epoch + 4n >= lastEpoch && dice.oneIn(books.inShadow ? 8 : 60)) made.push(this.goLive());
    return made;
  }

  private bans(): Kind {
    const { dice, books, hosts } = this.scene;
    const { owners, payers } = this.keyring;
    const banned = [...books.accounts.values()].filter(({ ban }) => ban);
    const someKey = () =>
      dice.pick<{ key: Uint8Array }>(dice.pick([hosts, owners, banned.length ? banned : hosts])).key;
    const keys = [...new Map(dice.some(someKey).map((key) => [hex(key), key])).values()];
    const order = create(pb.OrderSchema);
    for (const key of keys) {
      const until = dice.pick([0n, books.now, books.now + 50n, books.now + 100n, books.now + 9000n]);
      if (dice.oneIn(2)) order.unbans.push(key);
      else order.bans.push(create(pb.BanSchema, { key, until, reason: dice.pick(["fraud", "é".repeat(100)]) }));
    }
    if (dice.oneIn(6)) order.leases = keys.map((host) => create(pb.LeaseSchema, { host, epochs: 9n }));
    if (dice.oneIn(6)) order.freeze = keys;
    return this.keyring.give("ban", order, dice.oneIn(3) ? dice.pick(payers).key : undefined);
  }

  private admission(): Kind {
    const transfers = this.keyring.owners.map(({ key }, i) => ({ host: key, name: i === 0 ? "acme" : "" }));
    return this.keyring.give("admit", create(pb.OrderSchema, { transfers }));
  }

  private newList() {
    const { dice, books, hosts } = this.scene;
    const listed = [...books.accounts.values()].filter(() => !dice.oneIn(6));
    const keys = new Map([...listed, dice.pick(hosts)].map(({ key }) => [hex(key), key]));
    const unit = dice.pick([1n, 1n, 2n ** 50n]);
    const rows = [...keys.values()].sort(compare).map((host) =>
      create(pb.ImportRowSchema, {
        host,
        balance: dice.oneIn(60) ? MAX_INT64 : dice.pick([0n, 30n, 5000n, 5000n, 5000n]),
        weight: dice.oneIn(60) ? MAX_INT64 : dice.pick([0n, 1n, 40n * unit, 900n * unit]),
      }),
    );
    return { listHash: dice.bytes(), length: rows.length, rows };
  }

  /** Mostly the next part of the list. */
  private goLive(): Kind {
    const { dice, books } = this.scene;
    const held = books.shadow?.rows.length ?? 0;
    const list = this.list && (held > 0 || dice.oneIn(2)) && !dice.oneIn(10) ? this.list : this.newList();
    if (held === 0) this.list = list;
    const firstRow = dice.oneIn(5) || held >= list.length ? dice.below(list.length) : held;
    const from = dice.oneIn(12) ? Math.max(firstRow - 1, 0) : firstRow;
    const rows = list.rows.slice(from, from + Math.min(dice.pick([2, 9, 99]), list.length - firstRow));
    const goLive = dice.oneIn(10) ? { cancel: true } : { ...list, firstRow, rows };
    const keeps = dice.oneIn(6) ? "recovery" : "";
    const by = dice.oneIn(12) ? dice.pick(this.keyring.payers).key : undefined;
    return this.keyring.give("live", create(pb.OrderSchema, { goLive, keeps }), by);
  }
}
