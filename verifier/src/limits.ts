// The form that params and orders must have before any keeper logs them.
import type { Order, Params } from "../gen/assay/v1/record_pb.js";
import { demand } from "./errors.js";
import { MAX_SCORE, isPuzzle } from "./puzzle.js";

const WEEK_MS = 604_800_000n;
const MAX_TEXT_BYTES = 128;
const MAX_TRANSFERS = 10_000;

export function checkParams(p: Params): void {
  demand(isPuzzle(p), "its params have no valid puzzle");
  const ranges: [string, bigint | number, bigint, bigint][] = [
    ["min_score", p.minScore, 1n, MAX_SCORE],
    ["max_claims", p.maxClaims, 1n, 2n ** 20n],
    ["work_ms", p.workMs, 100n, WEEK_MS],
    ["validation_ms", p.validationMs, 100n, WEEK_MS],
    ["escalation_ms", p.escalationMs, 100n, WEEK_MS],
    ["fee", p.fee, 0n, 2n ** 60n],
    ["bond_fixed", p.bondFixed, 1n, 2n ** 60n],
    ["bond_per_unit", p.bondPerUnit, 0n, 2n ** 20n],
    ["reward_per_unit", p.rewardPerUnit, 0n, 2n ** 20n],
    ["escalation_slots", p.escalationSlots, p.escalationSlots === 0 ? 0n : 128n, 1024n],
  ];
  for (const [name, value, min, max] of ranges) demand(min <= value && value <= max, `its ${name} is out of range`);
}

export function checkOrder({ id, transfers, params }: Order): void {
  demand(id !== "" && isText(id), "its ID is malformed");
  demand(transfers.length <= MAX_TRANSFERS, `it has ${transfers.length} transfers`);
  for (const { host, name } of transfers) {
    demand(host.length === 32 && isText(name) && !/^[0-9a-f]{64}$/i.test(name), "it has a malformed key or name");
  }
  if (params) checkParams(params);
}

function isText(text: string): boolean {
  return Buffer.byteLength(text) <= MAX_TEXT_BYTES && !/\p{Cc}/u.test(text);
}
