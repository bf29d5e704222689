// The snapshot of an epoch's classes: each has a run of the sealed list, and a stretch of the weight table.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import type { Selection } from "./claims.js";
import type { MachineClass } from "./classes.js";
import { Draw, Table } from "./draw.js";
import { at } from "./frame.js";
import * as hashes from "./hashes.js";

const NO_ROW = -1;

/** Whether a class has no committees. */
export function isSmall(table: Table, { name, params, origin }: MachineClass, rules: number): boolean {
  const { minScore } = (rules >= 6 && origin.params) || params;
  const rows = table.rows.filter((row) => row.class === name);
  return rows.length === 0 || rows.filter(({ weight }) => weight >= minScore / 2n).length < params.smallBelow;
}

/** The seal without its seed. */
export function snapshotOf(
  books: Books,
  table: Table,
  selection: Selection,
  { attempt, challenge }: pb.Epoch,
): pb.Seal {
  const sealed = books.classes.map((own) =>
    create(pb.SealedClassSchema, {
      name: own.name,
      paramsHash: hashes.paramsHash(own.params),
      claims: selection.claims.filter((claim) => claim.class === own.name).length,
      knownClaims: selection.known.get(own.name),
      totalWeight: table.stretch(own.name).total,
      small: isSmall(table, own, books.rules),
    }),
  );
  const { paramsHash, claims, knownClaims, totalWeight, small } = at(sealed, 0);
  const listHash = hashes.claimsHash(selection.claims.map((claim) => ({ ...claim, knowsNextRules: false })));
  const seal = create(pb.SealSchema, {
    ...{ epoch: books.epoch, attempt, challenge, checkpointHash: books.startHash, tableHash: table.hash },
    ...{ paramsHash, claims, knownClaims, totalWeight, small, claimsHash: listHash, classes: sealed.slice(1) },
  });
  if (seal.classes.length === 0 && !small) return seal;
  return { ...seal, listHash, claimsHash: hashes.sealedClassesHash({ ...seal, listHash }) };
}

/** One round's committees of all classes, by index in the whole list and row of the whole table. */
export class Draws {
  /** Small classes have none. */
  private readonly byClass = new Map<string, { draw: Draw; firstClaim: number; firstRow: number }>();

  constructor(
    { classes, rules }: Pick<Books, "classes" | "rules">,
    table: Table,
    private readonly claims: pb.Claim[],
    sealId: Uint8Array,
    round: number,
    private readonly slots: number,
  ) {
    for (const { name } of classes.filter((own) => !isSmall(table, own, rules))) {
      const isOwn = (item: { class: string }) => item.class === name;
      const firstClaim = claims.findIndex(isOwn);
      const draw = new Draw(table.stretch(name), sealId, round, claims.filter(isOwn).length, slots, firstClaim);
      this.byClass.set(name, { draw, firstClaim, firstRow: table.rows.findIndex(isOwn) });
    }
  }

  hasCommittees(name: string): boolean {
    return this.byClass.has(name);
  }

  committee(claim: number): Int32Array {
    const own = this.byClass.get(at(this.claims, claim).class);
    if (!own) return new Int32Array(this.slots).fill(NO_ROW);
    return own.draw.committee(claim - own.firstClaim).map((row) => own.firstRow + row);
  }

  holder(claim: number, slot: number): number {
    const own = this.byClass.get(at(this.claims, claim).class);
    return own ? own.firstRow + own.draw.holder(claim - own.firstClaim, slot) : NO_ROW;
  }
}
