// Random orders.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { ORDER_EPOCHS } from "../../src/books.js";
import { KEEPERS } from "../../src/cutoffs.js";
import { at, EMPTY, greatest } from "../../src/frame.js";
import { orderHash, orderedRosterHash, paramsHash } from "../../src/hashes.js";
import { nextGeneration } from "../../src/rosters.js";
import { newSigner } from "./cast.js";
import { dealingFor } from "./dealings.js";
import type { Kind, Scene } from "./scene.js";
import { inventParams } from "./start.js";

export function order(scene: Scene): Kind {
  const { dice, books, version, operator } = scene;
  const transfers = Array.from({ length: dice.pick([0, 0, 1, 2]) }, () => ({
    host: (dice.oneIn(10) ? newSigner(dice) : dice.pick(scene.hosts)).key,
    name: dice.pick(["", "", "", "ann", "bob", "é"]),
    credit: dice.pick([0n, 100n, 100n, 2500n]),
    debit: dice.pick([0n, 0n, 60n, 150n, 2500n]),
  }));
  const value = create(pb.OrderSchema, {
    id: `order-${dice.below(dice.pick([4, 999, 999]))}`,
    epoch: greatest(1n, books.epoch - (dice.oneIn(4) ? dice.pick([1n, -1n, ORDER_EPOCHS, ORDER_EPOCHS + 1n]) : 0n)),
    transfers,
  });
  if (dice.oneIn(3)) value.params = scene.withPuzzle(inventParams(dice, version));
  if (version >= 3 && dice.oneIn(8)) value.params = books.inShadow ? books.start.params : books.params;
  if (dice.oneIn(2)) value.holdEpoch = dice.pick([0n, 0n, books.epoch, books.epoch + 1n]);
  if (version > 1 && value.params) {
    value.atOnce = dice.oneIn(2);
    if (dice.oneIn(2)) value.replacesParams = paramsHash(dice.pick([books.params, books.nextParams, value.params]));
  }
  if (dice.oneIn(5)) {
    const { roster } = scene.group(nextGeneration(books));
    const signature = version === 1 ? EMPTY : operator.sign(orderedRosterHash(books.networkId, roster));
    value.roster = version >= 4 && dice.oneIn(4) ? { ...roster, commits: [] } : { ...roster, signature };
  }
  if (version >= 4) {
    value.earnings = dice.oneIn(3);
    value.deposit = !value.earnings && dice.oneIn(3);
    value.namesMachines = books.index % 3n === 0n;
    value.leaveOut = transfers.flatMap((_, place) => (dice.oneIn(5) ? [place] : []));
    if (dice.oneIn(5)) value.listHash = paramsHash(books.params);
    if (value.replacesParams.length > 0)
      value.setsParams = at([0n, 1n << 8n, 1n << 9n, 3n << 8n], Number(books.index % 4n));
    if (version === 4 && dice.oneIn(5)) value.recall = recall(scene);
    if (version >= 5 && dice.oneIn(3)) value.forgetBackup = BigInt(dice.below(4));
  }
  return signOrder(scene, value);
}

export function recall({ dice, books, hosts }: Scene): pb.Recall {
  const some = <T>(make: () => T) => Array.from({ length: dice.below(3) }, make);
  const contentHash = paramsHash(books.params);
  return create(pb.RecallSchema, {
    earnings: some(() => ({
      host: (dice.oneIn(5) ? newSigner(dice) : dice.pick(hosts)).key,
      amount: dice.pick([0n, 70n, 70n, 2n ** 64n - 1n]),
    })),
    orders: some(() => ({ id: `order-${dice.below(8)}`, contentHash, epoch: 1n, short: dice.pick([[], [0, 2]]) })),
  });
}

/** How far a signer has read the log: mostly to its end, but also less, not at all, or beyond the entry to come. */
export function seenIndex({ dice, books, version }: Scene): bigint {
  if (version < 4) return 0n;
  return dice.oneIn(3) ? greatest(0n, books.index - dice.pick([1n, 2n, 30n, books.index, -1n, -2n])) : books.index;
}

export function orderAtOnce(scene: Scene): Kind {
  const { dice, books, version } = scene;
  const params = scene.withPuzzle(inventParams(dice, version));
  return signOrder(
    scene,
    create(pb.OrderSchema, { id: `at-${books.index}`, epoch: books.epoch, params, atOnce: true }),
  );
}

/** Orders the next generation of keepers. */
export function nextKeepers(scene: Scene): Kind {
  const { books, operator } = scene;
  const { roster } = scene.group(nextGeneration(books));
  const signed = { ...roster, signature: operator.sign(orderedRosterHash(books.networkId, roster)) };
  return signOrder(scene, create(pb.OrderSchema, { id: `keepers-${books.index}`, epoch: books.epoch, roster: signed }));
}

export function release(scene: Scene): Kind {
  const { index, epoch } = scene.books;
  // A share rests on this order, so it must follow any other in its entry.
  const seen = scene.version >= 4 ? index + 1n : 0n;
  return signOrder(scene, create(pb.OrderSchema, { id: `release-${index}`, epoch, holdEpoch: 0n }), seen);
}

export function signOrder(scene: Scene, unsigned: pb.Order, seen = seenIndex(scene)): Kind {
  const { operator, books } = scene;
  const value = { ...unsigned, dealing: dealingFor(scene, unsigned), seenIndex: seen };
  return { case: "order", value: { ...value, signature: operator.sign(orderHash(books.networkId, value)) } };
}

/** Sometimes an order that is sound but for one rule on rosters. It throws no dice. */
export function rosterInBreach(scene: Scene): Kind | undefined {
  const { books, operator } = scene;
  const { epoch, index } = books;
  const roster = { ...books.roster, generation: nextGeneration(books), signature: EMPTY };
  if (books.cutoffs.get(KEEPERS)?.index === index) {
    const proposal = { ...roster, commits: [] };
    return signOrder(scene, create(pb.OrderSchema, { id: `overtaken-${index}`, epoch, roster: proposal }), index - 1n);
  }
  if (index % 97n !== 0n || roster.successions.length > 0) return undefined;
  const moves = index % 2n === 0n;
  roster.keepers = roster.keepers.map((k) => (moves ? { ...k, address: `x${k.address}` } : { ...k, id: k.id + 100n }));
  roster.signature = operator.sign(orderedRosterHash(books.networkId, roster));
  return signOrder(
    scene,
    create(pb.OrderSchema, { id: `${moves ? "moved" : "swapped"}-${index}`, epoch, roster }),
    index,
  );
}
