// Which key signs for a host or for the operator, once a first key is replaced.
import * as pb from "../gen/assay/v1/record_pb.js";
import { blsSignedBy } from "./bls.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { EMPTY, at, hex, same } from "./frame.js";
import { cover, rightsOf } from "./grants.js";
import { appointmentHash, recoveredHash, rosterHash, successionHash } from "./hashes.js";
import { signedByAny } from "./joint.js";
import { LATEST_VERSION } from "./limits.js";
import { hasTakenOver, isFrozen, isRecoveryKey } from "./recovery.js";

const MAX_SUCCESSIONS = 32;
export const MAX_RECOVERIES = 4;
const SUCCESSIONS_PER_RECOVERY = 8;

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

export const isRecovery = ({ appointer, keepersWord }: pb.Succession) => appointer.length + keepersWord.length > 0;

/** The operator's first key, and all that followed it. */
export function operatorKeys(network: pb.Network, { successions }: pb.Roster): Uint8Array[] {
  return [network.operatorKey, ...successions.map(({ key }) => key)];
}

export function checkSuccessions(
  { network, networkId }: Pick<Books, "network" | "networkId">,
  roster: pb.Roster,
): void {
  const { successions } = roster;
  const recoveries = successions.filter(isRecovery).length;
  demand(recoveries <= MAX_RECOVERIES, `it has ${recoveries} recoveries`);
  demand(
    successions.length <= MAX_SUCCESSIONS + SUCCESSIONS_PER_RECOVERY * recoveries,
    `it has ${successions.length} successions`,
  );
  const keys = operatorKeys(network, roster);
  demand(new Set(keys.map(hex)).size === keys.length, "it has an operator's key twice");
  successions.forEach((succession, i) => {
    const { key, signature, acceptance, appointer, keepersWord } = succession;
    const hash = successionHash(networkId, i + 1, key);
    const [giver, given] = isRecovery(succession) ? [appointer, appointmentHash(networkId, key)] : [at(keys, i), hash];
    const signed =
      signedByAny(LATEST_VERSION, giver, given, signature) && signedByAny(LATEST_VERSION, key, hash, acceptance);
    demand(signed, `succession ${i + 1} is not signed by both keys`);
    if (!isRecovery(succession)) return;
    demand(
      keys
        .slice(0, i + 1)
        .map(hex)
        .includes(hex(appointer)),
      `succession ${i + 1} was appointed by a stranger`,
    );
    demand(
      blsSignedBy(network.groupKey, recoveredHash(hash), keepersWord),
      `succession ${i + 1} lacks the keepers' word`,
    );
  });
}

export type Author = "operator" | "payments" | "granted";

/** Who an order is by, if its key may give it. */
export function authorOf(books: Books, order: pb.Order): Author | undefined {
  const key = signingKey(books.rules, books.network.operatorKey, order);
  const added = order.roster?.successions.slice(books.roster.successions.length).at(-1);
  if (added && isRecovery(added)) {
    return same(key, added.key) && isRecoveryKey(books, key) && hasTakenOver(books, books) ? "operator" : undefined;
  }
  if (same(key, operatorKey(books.network, books.roster)))
    return isFrozen(books, books, order.recovery) ? undefined : "operator";
  if (!same(key, books.paymentsKey)) return cover(rightsOf(books, key), order) ? "granted" : undefined;
  const barred = books.rules < 5 && (order.deposit || order.namesMachines);
  return !barred && cover([pb.Right.DEBIT], order) ? "payments" : undefined;
}

export function mayApprove(books: Books, key: Uint8Array): boolean {
  if (same(key, operatorKey(books.network, books.roster))) return !isFrozen(books, books);
  return rightsOf(books, key).includes(pb.Right.APPROVE);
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
