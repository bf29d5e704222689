// Random dealings and confirmations.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { MAX_DEAL_BYTES, MAX_ESCROW_BYTES } from "../../src/dealings.js";
import { changesKeepers } from "../../src/rosters.js";
import type { Kind, Scene } from "./scene.js";

/** Mostly the dealing that an order needs, if any, and sometimes one with a flaw or at a limit. */
export function dealingFor({ dice, books, version }: Scene, { roster, dealing }: pb.Order): pb.Dealing | undefined {
  if (version < 7 || !roster || dealing) return dealing;
  if (changesKeepers(books, roster) === dice.oneIn(20)) return undefined;
  const oldCommits = books.roster.commits;
  const deals = oldCommits.map((): Uint8Array => dice.bytes());
  const escrow = (keeper: bigint, piece: Uint8Array = dice.bytes()) => create(pb.EscrowSchema, { keeper, piece });
  const owed = roster.keepers.filter(() => dice.oneIn(2));
  const escrows = deals.flatMap(() => owed.map(({ id }) => escrow(id)));
  const [first, over] = [roster.keepers[0]?.id ?? 0n, dice.below(2)];
  const flaws = [
    { oldCommits: roster.commits },
    { deals: deals.slice(1) },
    { deals: deals.with(0, new Uint8Array(MAX_DEAL_BYTES + over)) },
    { escrows: [escrow(first, new Uint8Array(MAX_ESCROW_BYTES + over))] },
    { escrows: [...escrows, escrow(first)] },
    { escrows: [escrow(999n)] },
  ];
  return create(pb.DealingSchema, { oldCommits, deals, escrows, ...(dice.oneIn(6) && dice.pick(flaws)) });
}

export function confirmation({ dice, books, keeper }: Scene): Kind {
  const generation = dice.pick([books.roster, books.nextRoster ?? books.roster]).generation - dice.pick([0n, 0n, 1n]);
  return { case: "confirmation", value: create(pb.ConfirmationSchema, { keeper, generation }) };
}
