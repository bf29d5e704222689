// Which key signs for a host or for the operator, once a first key is replaced.
import type * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { signedBy } from "./ed25519.js";
import { demand } from "./errors.js";
import { EMPTY, hex, same } from "./frame.js";
import { rosterHash, successionHash } from "./hashes.js";

const MAX_SUCCESSIONS = 32;

export function operatorKey(network: pb.Network, { successions }: pb.Roster): Uint8Array {
  return successions.at(-1)?.key ?? network.operatorKey;
}

/** The key whose signature a message must have. */
export function signingKey(version: number, first: Uint8Array, { signer }: { signer: Uint8Array }): Uint8Array {
  demand(version >= 3 || signer.length === 0, `version ${version} has no signer`);
  return signer.length > 0 ? signer : first;
}

/** Whether a host's post names the key that signs for it now. */
export function mayPost(books: Books, host: Uint8Array, { signer }: { signer: Uint8Array }): boolean {
  const account = books.accounts.get(hex(host));
  return !account?.nonce && same(signer, account?.signer ?? EMPTY);
}

export function checkSuccessions(
  { network, networkId }: Pick<Books, "network" | "networkId">,
  { successions }: pb.Roster,
): void {
  demand(successions.length <= MAX_SUCCESSIONS, `it has ${successions.length} successions`);
  const keys = [network.operatorKey, ...successions.map(({ key }) => key)];
  demand(new Set(keys.map(hex)).size === keys.length, "it has an operator's key twice");
  successions.forEach(({ key, signature, acceptance }, i) => {
    const hash = successionHash(networkId, i + 1, key);
    const signed = signedBy(3, keys[i] ?? EMPTY, hash, signature) && signedBy(3, key, hash, acceptance);
    demand(signed, `succession ${i + 1} is not signed by both keys`);
  });
}

/** Who an order is by, if its key may give it. */
export function authorOf(books: Books, order: pb.Order): "operator" | "payments" | undefined {
  const key = signingKey(books.rules, books.network.operatorKey, order);
  if (same(key, operatorKey(books.network, books.roster))) return "operator";
  const { transfers, params, roster, holdEpoch, paymentsKey, replacesParams, module } = order;
  const debits = transfers.length > 0 && transfers.every(({ credit, debit }) => credit === 0n && debit > 0n);
  const more = params || roster || holdEpoch !== undefined || paymentsKey || replacesParams.length + module.length > 0;
  const later = order.deposit || order.recall || order.forgetBackup !== undefined;
  return same(key, books.paymentsKey) && debits && !more && !later ? "payments" : undefined;
}

/** Whether a roster's successions start with the known ones. */
export function keepsSuccessions({ successions }: pb.Roster, known: readonly pb.Succession[]): boolean {
  return known.every(({ key }, i) => same(key, successions[i]?.key ?? EMPTY));
}

/** Whether a roster has the successions of the one in force, and so many more. */
export function addsSuccessions(books: Books, roster: pb.Roster, more: number): boolean {
  const known = books.roster.successions;
  return roster.successions.length === known.length + more && keepsSuccessions(roster, known);
}

export function replacesOperatorKey(books: Books, roster: pb.Roster): boolean {
  return addsSuccessions(books, roster, 1) && same(rosterHash(roster), rosterHash(books.roster));
}
