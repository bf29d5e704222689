// Closing notes: claims that count once two keepers have said that they held them when the seal was due.
import type * as pb from "../gen/assay/v1/record_pb.js";
import { demand } from "./errors.js";
import { same } from "./frame.js";
import { MAX_SCORE } from "./puzzle.js";

const MAX_NOTES = 1024;
const HELD_A_KEEPER = 2;

/** One keeper's word on one note. */
export interface Held {
  keeper: bigint;
  sealAt: bigint;
  score: bigint;
  root: Uint8Array;
}

/** The claims of a keeper's notes, as their hosts signed them. It throws if they are malformed. */
export function notedClaims({ epoch, challenge, claims }: pb.Notes): pb.Claim[] {
  demand(claims.length >= 1 && claims.length <= MAX_NOTES, `it has ${claims.length} notes`);
  return claims.map((claim) => {
    const sized = claim.root.length === 32 && claim.score >= 1n && claim.score <= MAX_SCORE;
    demand(sized && claim.epoch === 0n && claim.challenge.length === 0, "a note is malformed");
    return { ...claim, epoch, challenge };
  });
}

export const isSameNote = (a: Held, b: Held) => a.sealAt === b.sealAt && a.score === b.score && same(a.root, b.root);

/** Whether a keeper's word is new, and it has room for it among those on one host. */
export function mayHold(held: Held[], word: Held): boolean {
  const own = held.filter(({ keeper, sealAt }) => keeper === word.keeper && sealAt === word.sealAt);
  return own.length < HELD_A_KEEPER && !own.some((earlier) => isSameNote(earlier, word));
}

export function withHeld(held: Held[], word: Held): Held[] {
  return [...held.filter(({ keeper, sealAt }) => keeper !== word.keeper || sealAt >= word.sealAt), word];
}
