// When keepers had the challenge, which may put the work phase off.
import type { Heartbeat } from "../gen/assay/v1/record_pb.js";
import { threshold } from "./bls.js";
import type { Books } from "./books.js";
import { at, greatest, least } from "./frame.js";
import { tickOf } from "./timetable.js";

/** A delay counts from one of so many parts of the work phase, and is made up for up to another. */
const [NOTICED_PARTS, LEAST_NOTICED_MS] = [1000n, 50n];
const [MADE_UP_PARTS, MOST_MADE_UP_MS] = [20n, 3000n];

export class Telling {
  /** By keeper. */
  private readonly hadAt = new Map<bigint, bigint>();

  constructor(
    private readonly books: Books,
    readonly challengeAt: bigint,
  ) {}

  /** Takes a heartbeat of the work phase, and returns by how much it puts that off. */
  hear(keeper: bigint, { hadChallengeAt }: Heartbeat): bigint {
    const { books, hadAt, challengeAt } = this;
    const { params, now, roster } = books;
    if (hadAt.has(keeper) || hadChallengeAt < challengeAt) return 0n;
    hadAt.set(keeper, least(hadChallengeAt, now));
    if (hadAt.size !== threshold(roster.keepers.length) || 4n * (now - challengeAt) >= params.workMs) return 0n;
    const times = [...hadAt.values()].sort((a, b) => Number(a - b));
    const lateMs = at(times, (times.length - 1) >> 1) - challengeAt;
    if (lateMs <= greatest(params.workMs / NOTICED_PARTS, LEAST_NOTICED_MS)) return 0n;
    return least(lateMs, greatest(least(params.workMs / MADE_UP_PARTS, MOST_MADE_UP_MS), tickOf(params)));
  }
}
