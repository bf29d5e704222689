// The versions that this verifier knows, and the form that params and orders must have before a keeper logs them.
import type { Order, Params, Recall } from "../gen/assay/v1/record_pb.js";
import { isUsableKey } from "./ed25519.js";
import { BadInput, demand } from "./errors.js";
import { MAX_SCORE, isModuleOf, isPuzzle, namesModule } from "./puzzle.js";
import { periodOf } from "./timetable.js";

export const LATEST_VERSION = 7;
const WEEK_MS = 604_800_000n;
const MAX_TEXT_BYTES = 128;
export const MAX_VOTES = 4096;
export const MAX_TRANSFERS = 10_000;
export const MAX_CLAIMS = 2 ** 20;
export const LONGEST_DELAY_MS = 366n * 86_400_000n;
const LONGEST_LEASE = 65_536n;
/** By surprise, a period has at most this many work phases. */
const MOST_PHASES_IN_A_PERIOD = 2048n;

export function checkVersion(what: string, version: number): void {
  if (version >= 1 && version <= LATEST_VERSION) return;
  throw new BadInput(`${what} has format version ${version}, and this verifier reads 1 to ${LATEST_VERSION}`);
}

export function checkParams(version: number, p: Params): void {
  demand(isPuzzle(p) && (version >= 3 || !namesModule(p.puzzle)), "its params have no valid puzzle");
  demand(!p.shadow, "its params are those of a shadow");
  const ranges: [string, bigint | number, bigint, bigint][] = [
    ["min_score", p.minScore, 1n, MAX_SCORE],
    ["max_claims", p.maxClaims, 1n, BigInt(MAX_CLAIMS)],
    ["small_below", p.smallBelow, 0n, BigInt(MAX_CLAIMS)],
    ["reward_pool", p.rewardPool, 0n, 2n ** 60n],
    ["work_ms", p.workMs, 100n, WEEK_MS],
    ["validation_ms", p.validationMs, 100n, WEEK_MS],
    ["escalation_ms", p.escalationMs, 100n, WEEK_MS],
    ["period_ms", p.periodMs, p.periodMs === 0n ? 0n : 100n, version === 1 ? 0n : 3n * WEEK_MS],
    ["fee", p.fee, 0n, 2n ** 60n],
    ["bond_fixed", p.bondFixed, 1n, 2n ** 60n],
    ["bond_per_unit", p.bondPerUnit, 0n, 2n ** 20n],
    ["reward_per_unit", p.rewardPerUnit, 0n, 2n ** 20n],
    ["escalation_slots", p.escalationSlots, p.escalationSlots === 0 ? 0n : 128n, 1024n],
  ];
  for (const [name, value, min, max] of ranges) demand(min <= value && value <= max, `its ${name} is out of range`);
  const leavesTime = 4n * (p.workMs + p.validationMs) <= 3n * periodOf(p);
  demand(
    !p.surprise || (leavesTime && periodOf(p) <= MOST_PHASES_IN_A_PERIOD * p.workMs),
    "its period does not suit a surprise",
  );
}

export function checkOrder(
  version: number,
  { id, transfers, params, roster, replacesParams, atOnce, module }: Order,
): void {
  demand(id !== "" && isText(id), "its ID is malformed");
  demand(transfers.length <= MAX_TRANSFERS, `it has ${transfers.length} transfers`);
  for (const { host, name, credit } of transfers) {
    demand(host.length === 32 && isName(name), "it has a malformed key or name");
    demand(version === 1 || credit === 0n || isUsableKey(host), "it credits a key that is not usable");
  }
  const usesVersion2 = replacesParams.length > 0 || atOnce || roster?.signature.length;
  demand(version > 1 || !usesVersion2, "it has a field that version 1 lacks");
  demand(params || !atOnce, "it is at once, but has no params");
  demand(module.length === 0 || isModuleOf(params?.puzzle ?? "", module), "its params do not name its module");
  if (params) checkParams(version, params);
}

export function checkOrderRows(version: number, order: Order): void {
  const { transfers, skipShort, seenIndex, earnings, deposit, leaveOut, listHash, recall, setsParams } = order;
  demand(
    version >= 4 || !(seenIndex || earnings || deposit || leaveOut.length || listHash.length || recall || setsParams),
    "it has a field of version 4",
  );
  demand(version >= 4 || !order.namesMachines, "it has a field of version 4");
  demand(version >= 5 || order.forgetBackup === undefined, "it has a field of version 5");
  const rising = leaveOut.every((place, i) => place > (leaveOut[i - 1] ?? -1) && place < transfers.length);
  demand(rising && !(skipShort && leaveOut.length > 0), "its leave_out is malformed");
  demand(!(earnings && deposit), "it has both earnings and deposit");
  demand([0, 32].includes(listHash.length), "its list_hash is malformed");
  demand(!setsParams || (!!order.params && order.replacesParams.length > 0), "its sets_params stands alone");
  demand(version < 5 || !recall, "it has a recall");
  demand(!recall || isRecall(recall), "its recall is malformed");
}

/** Checks the form of the parts that version 5 added. */
export function checkAdditions(order: Order): void {
  const { transfers, leases, freeze, thaw, params, retireClass } = order;
  const areKeys = (keys: Uint8Array[]) => keys.length <= MAX_TRANSFERS && keys.every((key) => key.length === 32);
  demand(
    areKeys(leases.map(({ host }) => host)) && leases.every(({ epochs }) => epochs <= LONGEST_LEASE),
    "its leases are malformed",
  );
  const frozen = [...freeze, ...thaw];
  demand(areKeys(frozen) && (frozen.length === 0 || transfers.length === 0), "its freeze or thaw is malformed");
  const payouts = transfers.filter(({ address }) => address !== "");
  const mayPay = !order.earnings && !order.deposit && transfers.every(({ credit }) => credit === 0n);
  demand(
    payouts.every(({ address, debit }) => mayPay && debit > 0n && isAddress(address)),
    "a payout is malformed",
  );
  demand(order.payoutDelayMs <= LONGEST_DELAY_MS, "its payout delay is too long");
  demand(order.upgrade?.epoch !== 0n, "its upgrade has no epoch");
  const keepsClass = order.keeps.startsWith("class ") && isClassName(order.keeps.slice("class ".length));
  demand(keepsClass || ["", "operator key", "recovery"].includes(order.keeps), "it keeps what no order can");
  demand(!order.resetPeak || isClassName(order.resetPeak), "it resets the peak of no class");
  if (order.class === "") return demand(!retireClass && !params?.trial, "it names no class");
  const onePart = retireClass ? !params && order.replacesParams.length === 0 : params;
  demand(isClassName(order.class) && onePart && !order.atOnce && !order.setsParams, "its class is malformed");
}

export const isClassName = (name: string) => /^[a-z0-9-]{1,32}$/.test(name) && name !== "main";
export const isAddress = (address: string) => /^[A-Za-z0-9][A-Za-z0-9@._:+/=-]{0,127}$/.test(address);

export function isRecall(recall: Recall): boolean {
  const sized = recall.earnings.length + recall.orders.length <= 10_000;
  const keyed = recall.earnings.every(({ host }) => host.length === 32);
  const named = recall.orders.every(({ id, contentHash }) => id !== "" && isName(id) && contentHash.length === 32);
  return sized && keyed && named;
}

/** The empty name is that of an unnamed account. */
export function isName(name: string): boolean {
  return isText(name) && !/^[0-9a-f]{64}$/i.test(name);
}

export function checkOrderKeys(version: number, { skipShort, paymentsKey, roster }: Order): void {
  demand(version >= 3 || !(skipShort || paymentsKey || roster?.successions.length), "it has a field of version 3");
  demand(!paymentsKey?.length || isUsableKey(paymentsKey), "its payments key is not usable");
}

export function isText(text: string, mostBytes = MAX_TEXT_BYTES): boolean {
  return Buffer.byteLength(text) <= mostBytes && !/\p{Cc}/u.test(text);
}
