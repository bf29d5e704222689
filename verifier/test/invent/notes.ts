// Random closing notes, which several keepers draw from one stock, so that some meet.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { EMPTY, same } from "../../src/frame.js";
import type { Kind, Scene } from "./scene.js";

const STOCK = 6;

export class Notes {
  private stock: pb.Claim[] = [];

  constructor(private readonly scene: Scene) {}

  /** Keeps some signed claims back for notes, and near the seal adds a keeper's word on those kept. */
  divert(commands: Kind[]): Kind[] {
    const { dice, books, replay, keeper } = this.scene;
    const { challenge, workAt, sealAt } = replay.summary;
    const usual = workAt + books.params.workMs;
    if (replay.stage.phase !== "work" || books.now < usual - 700n) return commands;
    const kept = commands.filter((kind) => kind.case === "claim" && !dice.oneIn(3));
    const all = [...this.stock, ...kept.flatMap((kind) => (kind.case === "claim" ? kind.value : []))];
    this.stock = all.filter((claim) => same(claim.challenge, challenge)).slice(-STOCK);
    const claims = this.stock.filter(() => !dice.oneIn(3)).map((claim) => ({ ...claim, epoch: 0n, challenge: EMPTY }));
    const rest = commands.filter((kind) => !kept.includes(kind));
    if (claims.length === 0 || dice.oneIn(3)) return rest;
    const at = dice.oneIn(4) ? dice.pick([usual - 1n, usual, sealAt - 1n, sealAt + 1n]) : sealAt;
    const value = create(pb.NotesSchema, { keeper, epoch: books.epoch, challenge, sealAt: at, claims });
    return rest.toSpliced(dice.below(rest.length + 1), 0, { case: "notes", value });
  }
}
