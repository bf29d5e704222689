// Changes of keepers.
import { create, equals } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { isRoster, type Books } from "./books.js";
import { cutOff, KEEPERS } from "./cutoffs.js";
import { fitsDealing } from "./dealings.js";
import { isJoint } from "./joint.js";
import { addsSuccessions, operatorKey, replacesOperatorKey } from "./keys.js";
import { mayChangeKeepers, noteSuccession } from "./recovery.js";

export function isProposal({ commits, signature }: pb.Roster): boolean {
  return commits.length === 0 && signature.length === 0;
}

export function nextGeneration({ roster, nextRoster }: Books): bigint {
  return (nextRoster ?? roster).generation + 1n;
}

export function changesKeepers(books: Books, roster: pb.Roster): boolean {
  return !isProposal(roster) && roster.generation !== books.roster.generation;
}

/** Whether an order may have its roster and its dealing, if any. */
export function fitsRoster(books: Books, { roster, dealing, prepared, signature }: pb.Order): boolean {
  if (!fitsDealing(books, dealing, roster && changesKeepers(books, roster) ? roster : undefined)) return false;
  if (!roster || replacesOperatorKey(books, roster)) return true;
  const guarded = books.roster.keepers.length > 1 && (books.recovery || isJoint(signature));
  if (!mayChangeKeepers(books) || (guarded && !isProposal(roster) && prepared.length === 0)) return false;
  return (
    addsSuccessions(books, roster, 0) &&
    roster.generation === nextGeneration(books) &&
    ((books.rules >= 4 && isProposal(roster)) ||
      (isRoster(roster, books.network.groupKey) && (books.rules < 4 || isSmallChange(books.roster, roster))))
  );
}

function isSmallChange(from: pb.Roster, to: pb.Roster): boolean {
  const staying = to.keepers.filter(({ id }) => from.keepers.some((old) => old.id === id));
  const leaving = from.keepers.length - staying.length;
  return (
    staying.every((keeper) => from.keepers.some((old) => equals(pb.KeeperSchema, old, keeper))) &&
    to.keepers.length - staying.length <= 1 &&
    (leaving === 0 || (leaving === 1 && 2 * staying.length > to.keepers.length))
  );
}

/** Enters the roster of an order that is carried out. */
export function enterRoster(books: Books, roster: pb.Roster, dealing?: pb.Dealing): void {
  if (isProposal(roster)) return;
  if (roster.generation === books.roster.generation) {
    books.roster = roster;
    noteSuccession(books, operatorKey(books.network, roster));
    books.nextRoster &&= create(pb.RosterSchema, { generation: books.nextRoster.generation });
    books.nextDealing = undefined;
  } else if (books.rules >= 4 && roster.keepers.some(({ id }) => !books.isKeeper(id))) {
    books.nextRoster = roster;
    books.nextDealing = dealing;
  } else {
    bringIntoForce(books, roster, dealing);
  }
}

/** Puts the next roster in force if the join counts. */
export function join(books: Books, { keeper, generation }: pb.Join): void {
  const next = books.nextRoster;
  if (next?.generation !== generation || books.isKeeper(keeper) || !next.keepers.some(({ id }) => id === keeper))
    return;
  bringIntoForce(books, { ...next, successions: books.roster.successions }, books.nextDealing);
  cutOff(books, KEEPERS);
}

function bringIntoForce(books: Books, roster: pb.Roster, dealing?: pb.Dealing): void {
  const ids = ({ keepers }: pb.Roster) => keepers.map(({ id }) => id).join();
  if (ids(roster) !== ids(books.roster)) books.recovery &&= { ...books.recovery, keepersAt: books.now };
  books.roster = roster;
  books.dealing = dealing;
  books.nextRoster = books.nextDealing = undefined;
  books.activation.forgetFormerKeepers();
}
