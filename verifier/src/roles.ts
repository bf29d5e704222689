// Whose an order's ID is.
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { EMPTY, H, list, same } from "./frame.js";
import { orderContent } from "./hashes.js";

const { DEBIT, REWARD, DEPOSIT, LEASE, FREEZE, BAN, HOLD, NAME, APPROVE } = pb.Right;
const RANKED = [DEBIT, REWARD, DEPOSIT, LEASE, FREEZE, BAN, HOLD, NAME, APPROVE];

/** The role of a key that may give an order. Without a grant, it is the operator's key or the payments key. */
export function roleOf({ rules }: Books, byOperator: boolean, grant?: pb.Grant): string {
  if (rules < 7 || byOperator) return "";
  const highest = RANKED.find((right) => grant?.rights.includes(right)) ?? DEBIT;
  return grant?.role || pb.Right[highest].toLowerCase();
}

export const idSubject = (role: string, id: string) => (role ? `role ${role} id ${id}` : `id ${id}`);

const fileKey = (id: string, place: number) => (place === 0 ? id : `${id}\n${place}`);

function keptUnder({ orders }: Books, id: string): pb.PastOrder[] {
  const kept = [];
  for (let past; (past = orders.get(fileKey(id, kept.length)));) kept.push(past);
  return kept;
}

export function keepOrder(books: Books, past: pb.PastOrder): void {
  books.orders.set(fileKey(past.id, keptUnder(books, past.id).length), past);
}

export function amountsHash(order: pb.Order): Uint8Array {
  const rows = order.transfers
    .filter(({ credit, debit }) => credit + debit > 0n)
    .sort((a, b) => Buffer.compare(a.host, b.host) || Number(a.credit - b.credit) || Number(a.debit - b.debit));
  const fields = list(rows, ({ host, credit, debit }) => [host, credit, debit]);
  return rows.length > 0 ? H("amounts", fields) : EMPTY;
}

/** Whether an order is a repeat, or is refused for its ID. */
export function isSettledByID(books: Books, order: pb.Order, role: string): boolean {
  return keptUnder(books, order.id).some(
    (past) =>
      past.role === "" ||
      past.role === role ||
      same(past.contentHash, orderContent(order)) ||
      (past.amountsHash.length > 0 && same(past.amountsHash, amountsHash(order))),
  );
}
