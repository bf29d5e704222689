// The deals that come with a change of keepers. The rules count and measure them, and read none.
import type * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { hex } from "./frame.js";

export const MAX_DEAL_BYTES = 4096;
export const MAX_ESCROW_BYTES = 16_384;

/** Whether an order has the dealing that it needs. `next` is its roster, if that changes the keepers. */
export function fitsDealing(books: Books, dealing?: pb.Dealing, next?: pb.Roster): boolean {
  if (books.rules < 7) return true;
  if (!dealing || !next) return !dealing && !next;
  const { oldCommits, deals, escrows } = dealing;
  const { commits } = books.roster;
  const isOwed = ({ keeper, piece }: pb.Escrow) =>
    next.keepers.some(({ id }) => id === keeper) &&
    piece.length <= MAX_ESCROW_BYTES &&
    escrows.filter((other) => other.keeper === keeper).length <= deals.length;
  const areOld = oldCommits.length === commits.length && oldCommits.map(hex).join() === commits.map(hex).join();
  const sized = deals.length === commits.length && deals.every(({ length }) => length <= MAX_DEAL_BYTES);
  return areOld && sized && escrows.every(isOwed);
}

export function confirm(books: Books, { keeper, generation }: pb.Confirmation): void {
  const without = (dealing: pb.Dealing) => ({
    ...dealing,
    escrows: dealing.escrows.filter((e) => e.keeper !== keeper),
  });
  if (generation === books.roster.generation) books.dealing &&= without(books.dealing);
  else if (generation === books.nextRoster?.generation) books.nextDealing &&= without(books.nextDealing);
}
