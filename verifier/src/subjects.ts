// The subjects whose cutoffs can void an operator's order, and those that it sets.
import type { Order } from "../gen/assay/v1/record_pb.js";
import { keysOfBans } from "./bans.js";
import type { Books } from "./books.js";
import { KEEPERS, keySubject } from "./cutoffs.js";
import { EMPTY, hex } from "./frame.js";

/** A row of the table of cutoffs. Without `sets`, an order sets the subject if it has it. */
type Row = [subject: string, has: unknown, sets?: unknown];

/** These leave out the subjects of its ID and its signer. */
export function subjectsOf(books: Books, order: Order): { heeded: string[]; set: string[] } {
  const { paymentsKey, setsParams, roster, upgrade, recovery, goLive } = order;
  const mainParams = order.params && !order.class;
  const rules6 = books.rules >= 6;
  const rows: Row[] = [
    ["payments key", paymentsKey],
    ["params", mainParams, mainParams && !setsParams],
    ...Array.from({ length: 64 }, (_, n): Row => [`param ${n}`, (setsParams >> BigInt(n)) % 2n]),
    [`class ${order.class}`, order.class],
    ["hold", order.holdEpoch !== undefined],
    ...order.leases.map(({ host }): Row => [`lease ${hex(host)}`, true]),
    ["payout delay", order.payoutDelayMs],
    ["rules", upgrade && upgrade.version > books.rules],
    [KEEPERS, roster, false],
    ["operator key", (roster?.successions.length ?? 0) > books.roster.successions.length],
    ...order.grants.map(({ key }): Row => [keySubject(key), true]),
    ["recovery", recovery],
    ["operator key", recovery?.countersigner.length],
    [
      "backups",
      order.listBackups.length > 0 || order.closeBackups !== undefined || (rules6 && order.forgetBackup !== undefined),
    ],
    [keySubject(paymentsKey ?? EMPTY), paymentsKey?.length, rules6 && paymentsKey?.length],
    ...[...order.freeze, ...order.thaw].map((key): Row => [`frozen ${hex(key)}`, rules6]),
    ...keysOfBans(order).map((key): Row => [`ban ${hex(key)}`, true]),
    [`peak ${order.resetPeak || "main"}`, order.resetPeak !== undefined],
    ["go live", goLive, goLive?.cancel],
    [order.keeps, order.keeps],
    ["rules", false, upgrade?.version === books.rules],
    ["frozen", order.thaw.length, !rules6 && order.freeze.length],
    [keySubject(books.paymentsKey), false, rules6 && paymentsKey && books.paymentsKey.length],
    ["some params", mainParams && (!setsParams || order.atOnce), setsParams],
    ["import", goLive?.cancel, goLive && !goLive.cancel],
    ["debit", order.recall?.earnings.length, books.rules === 4 && hasPlainDebit(order)],
    ["loss", order.recall?.earnings.length, false],
  ];
  return {
    heeded: rows.filter(([, has]) => has).map(([subject]) => subject),
    set: rows.filter((row) => row.at(-1)).map(([subject]) => subject),
  };
}

function hasPlainDebit({ earnings, deposit, transfers }: Order): boolean {
  return !earnings && !deposit && transfers.some(({ debit }) => debit > 0n);
}
