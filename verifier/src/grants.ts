// What other keys than the operator's may order, and how much.
import { create, isFieldSet } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { EMPTY, MAX_UINT64, hex, isRising, least, same, sum } from "./frame.js";
import { FIELDS_A_VERSION } from "./more.js";

const MAX_GRANTS = 64;
export const HOUR_MS = 3_600_000n;
export const LIMIT_HOURS = 24n;

/** Fields that need no right, or whose rights follow from the transfers. */
const FREE_FIELDS = [
  ...["id", "epoch", "seen_index", "signer", "signature", "transfers"],
  ...["skip_short", "leave_out", "list_hash", "earnings", "deposit", "names_machines", "already_paid"],
];
const RIGHT_OF_FIELD: Record<string, pb.Right> = {
  hold_epoch: pb.Right.HOLD,
  leases: pb.Right.LEASE,
  freeze: pb.Right.FREEZE,
  bans: pb.Right.BAN,
  unbans: pb.Right.BAN,
};

export const isRight = (version: number, right: pb.Right) =>
  right in pb.Right && right < (version + 1) * FIELDS_A_VERSION;

export function checkGrants(version: number, grants: pb.Grant[], mayHaveSpent: boolean): void {
  demand(grants.length <= MAX_GRANTS && isRising(grants.map(({ key }) => key)), "its grants are too many, or unsorted");
  for (const { key, rights, until, spent, role } of grants) {
    demand(/^[a-z0-9-]{0,32}$/.test(role), "a grant's role is malformed");
    const known = rights.every((right, i) => isRight(version, right) && right > (rights[i - 1] ?? 0));
    demand(key.length === 32 && known && until >= 0n && (mayHaveSpent || spent.length === 0), "a grant is malformed");
  }
}

/** Whether some rights cover an order. A field that only the operator may set needs one that nobody has. */
export function cover(rights: readonly pb.Right[], order: pb.Order): boolean {
  const parts = pb.OrderSchema.fields.filter((field) => isFieldSet(order, field) && !FREE_FIELDS.includes(field.name));
  const needed = parts.map(({ name }) => RIGHT_OF_FIELD[name] ?? pb.Right.UNSPECIFIED);
  for (const { credit, debit } of order.transfers) {
    if (credit > 0n) needed.push(order.earnings ? pb.Right.REWARD : pb.Right.DEPOSIT);
    if (debit > 0n) needed.push(pb.Right.DEBIT);
    if (credit + debit === 0n) needed.push(pb.Right.NAME);
  }
  return needed.length > 0 && needed.every((right) => rights.includes(right));
}

/** The rights of a key's grant, unless that has ended. */
export function rightsOf({ grants, now }: Books, key: Uint8Array): pb.Right[] {
  const grant = grants.get(hex(key));
  return grant && (grant.until === 0n || grant.until > now) ? grant.rights : [];
}

export function stillCounts({ hour, lastAt }: pb.Spending, now: bigint): boolean {
  return hour >= now / HOUR_MS - LIMIT_HOURS && (lastAt === 0n || now - lastAt < LIMIT_HOURS * HOUR_MS);
}

/** Keeps the spending of each key that the next grants lack. */
export function noteFormerGrants({ rules, grants, formerGrants }: Books, next: Map<string, pb.Grant>): void {
  if (rules < 6) return;
  for (const [name, { key, spent }] of grants)
    if (spent.length > 0) formerGrants.set(name, create(pb.GrantSchema, { key, spent }));
  for (const name of next.keys()) formerGrants.delete(name);
}

/** What a grant has spent after a further amount, unless that is past its limit. */
export function spentAfter(
  { spent, limit }: pb.Grant,
  { now, rules }: Books,
  amount: bigint,
): pb.Spending[] | undefined {
  if (amount === 0n) return spent;
  const hour = now / HOUR_MS;
  const recent = spent.filter((s) => stillCounts(s, now));
  if (least(amount + sum(recent, (s) => s.amount), MAX_UINT64) > limit) return undefined;
  const earlier = recent.find((s) => s.hour === hour)?.amount ?? 0n;
  return [
    ...recent.filter((s) => s.hour < hour),
    create(pb.SpendingSchema, { hour, amount: least(earlier + amount, MAX_UINT64), lastAt: rules >= 6 ? now : 0n }),
  ];
}

/** The grants and the payments key that an order leaves, unless the grants are too many. */
export function keysAfter(books: Books, order: pb.Order): Pick<Books, "grants" | "paymentsKey"> | undefined {
  const grants = new Map(books.grants);
  let paymentsKey = order.paymentsKey ?? books.paymentsKey;
  grants.delete(hex(paymentsKey));
  for (const grant of order.grants) {
    const key = hex(grant.key);
    if (same(grant.key, paymentsKey)) paymentsKey = EMPTY;
    if (grant.rights.length === 0) grants.delete(key);
    else grants.set(key, { ...grant, spent: (books.grants.get(key) ?? books.formerGrants.get(key))?.spent ?? [] });
  }
  return grants.size <= MAX_GRANTS ? { grants, paymentsKey } : undefined;
}
