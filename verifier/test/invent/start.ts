// Random settings, and the checkpoint that an invented network starts from.
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { ORDER_EPOCHS } from "../../src/books.js";
import { MAX_INT64, at, sum } from "../../src/frame.js";
import type { Dice, Signer } from "./cast.js";

export const FIRST_STAMP = 1_800_000_000_000n;

/** How far short of a limit on funds a late start is. */
const ROOM = 3000n;

/** Settings that an older table may have been made under. The last make its weights too large for 64 bits. */
const OTHER_UNITS = [{}, { puzzle: "argon2id" }, { workMs: 604_800_000n }, { cost: 2 ** 31, workMs: 604_800_000n }];

export function readModule(name: string): Uint8Array {
  return readFileSync(join(import.meta.dirname, "../../../../puzzle/wasm/wasmtest/modules", `${name}.wasm`));
}

/** Params that mostly measure work in the same units as each other. */
export function inventParams(dice: Dice, version: number): pb.Params {
  return create(pb.ParamsSchema, {
    puzzle: "sha256-chain",
    cost: dice.oneIn(8) ? 2 : 1,
    minScore: dice.oneIn(20) ? 20_000n : dice.pick(version < 3 ? [3n, 9n] : [3n, 9n, 50n]),
    maxClaims: dice.pick([4, 16, 100, 100]),
    workMs: dice.oneIn(6) ? 3000n : 2000n,
    validationMs: dice.pick([600n, 2000n, 3000n, 3000n]),
    escalationMs: dice.pick([600n, 2000n, 3000n]),
    periodMs: version === 1 ? 0n : dice.pick([0n, 0n, 100n, 4000n, 12_000n]),
    fee: 3n,
    bondFixed: dice.pick([20n, 20n, 90n]),
    bondPerUnit: 2n,
    rewardPerUnit: dice.pick([7n, 7n, 7n, 11n]),
    escalationSlots: dice.pick([0, 128, 512, 512]),
  });
}

/** A genesis, or a late start with kept orders about to expire and little room left for credits and rewards. */
export function inventStart(dice: Dice, version: number, hosts: Signer[], roster: pb.Roster): pb.Checkpoint {
  const late = dice.oneIn(2);
  const epoch = late ? 2000n : 1n;
  const params = inventParams(dice, version);
  const scale = dice.pick([1n, 1n, 1n, 1000n, 2n ** 50n]);
  const accounts = hosts.slice(1).map(({ key }, i) => {
    const weight = i > 0 && dice.oneIn(4) ? 0n : BigInt(1 + dice.below(dice.pick([10, 150]))) * scale;
    const balance = dice.pick([60n, 150n, 5000n, 5000n, 5000n, 5000n]);
    return create(pb.AccountSchema, { key, balance, weight, weightedEpoch: weight > 0n ? epoch : 0n });
  });
  if (dice.oneIn(5)) at(accounts, 0).weight = 2n ** 62n;
  const start = create(pb.CheckpointSchema, { version, epoch, params, roster, accounts });
  const held = () => accounts.reduce((sum, account) => sum + account.balance + account.bond, 0n);
  if (!late) return { ...start, totals: create(pb.TotalsSchema, { credited: held() }) };

  start.orders = [0n, 1n, 2n].map((n) =>
    create(pb.PastOrderSchema, { id: `order-${n}`, contentHash: dice.bytes(), epoch: epoch - ORDER_EPOCHS + n }),
  );
  for (const account of accounts.filter(({ weight }) => weight > 0n)) {
    account.bond = dice.pick([0n, 50n, 400n]);
    if (version === 2) account.unpaid = dice.pick([0n, 0n, 500n, 5000n, MAX_INT64 - 10n]);
  }
  // A key with nothing but its weight, which no claim has renewed for long.
  if (version >= 3) Object.assign(at(accounts, 1), { balance: 0n, bond: 0n, weight: 40n * scale, weightedEpoch: 1n });
  // Two empty accounts of former hosts, of which the one with the owners' mark must stay.
  for (const end of version >= 4 ? ["000", "001"] : []) {
    const key = Buffer.from(end.padStart(64, "f"), "hex");
    start.accounts.push(create(pb.AccountSchema, { key, weightedEpoch: 1n }));
  }
  if (dice.oneIn(2)) at(accounts, 0).balance += MAX_INT64 - ROOM - held();
  // Under rules 2 the totals are about to wrap around.
  const credited = (version === 1 ? MAX_INT64 : 2n ** 64n) - (version === 1 ? ROOM : 150n);
  start.totals = create(pb.TotalsSchema, { credited, debited: credited - held() });
  if (version > 1) {
    const origin = { params, carriedEpochs: dice.pick([0, 2]) };
    start.tableOrigin = create(pb.TableOriginSchema, origin);
    if (version >= 3) start.tableOrigin.params = { ...params, ...dice.pick(OTHER_UNITS) };
  }
  return start;
}

/** Totals for a checkpoint's accounts, of which all but one are about to pass 2^64. */
export function aboutToCarry({ accounts }: pb.Checkpoint): pb.Totals {
  const [nearly, held] = [2n ** 64n - 10n, sum(accounts, ({ balance, bond }) => balance + bond)];
  const totals = { credited: nearly, rewarded: nearly, debited: nearly, fees: nearly, burnt: nearly };
  const balancing = accounts.length > 10 ? "fees" : "debited";
  return create(pb.TotalsSchema, { ...totals, [balancing]: BigInt.asUintN(64, -held) });
}
