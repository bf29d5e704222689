// The fate of each vote, and its effect.
import { Fate, type Ballot } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { demand, demandFit } from "./errors.js";
import { HASH_BYTES, at, hex, same } from "./frame.js";
import * as hashes from "./hashes.js";
import { MAX_VOTES } from "./limits.js";
import { VOTE_BYTES, ZERO_TAG, placesIn, type Round, type Vote } from "./round.js";
import { UNMARKED } from "./trial.js";

/** Checks the form of a ballot. */
export function checkBallot({ round, votes, briefsHash, claims, choices, checks }: Ballot): void {
  demand(round === 1 || round === 2, `it is for round ${round}`);
  const count = votes.length / VOTE_BYTES;
  demand(Number.isInteger(count) && count >= 1 && count <= MAX_VOTES, `it has ${votes.length} bytes of votes`);
  const rising = placesIn(votes).every((place, i, places) => place > (places[i - 1] ?? -1));
  demand(rising, "its votes are not in rising order");
  demand(briefsHash.length === HASH_BYTES, "it has no hash of its briefs");
  demand(claims.length + choices.length + checks.length === 0, "it has a field of an older version");
}

/** Takes a signed ballot of this epoch, which has the given hash and is in the given keeper's batch. */
export function castBallot(court: Court, ballot: Ballot, hash: Uint8Array, keeper: bigint): void {
  const row = court.sealed.rowOf(ballot);
  const round = court.rounds[ballot.round - 1]?.round;
  demandFit(round, "the epoch has no second committees");
  const votes = round
    .decodeVotes(ballot.votes)
    .map((vote) => ({ ...vote, fate: fateOf(court, round.number, row, vote) }));
  const claims = [...new Set(votes.map(({ claim }) => claim))];
  if (!same(ballot.briefsHash, briefsHashOf(court, round, claims))) {
    const calls = new Set(round.number === 1 ? [] : claims.map((claim) => court.trials[claim]?.calledIn ?? 0n));
    const overtaken = [...calls].some((index) => same(ballot.briefsHash, briefsHashOf(court, round, claims, index)));
    demandFit(overtaken, "it rests on briefs that the record never had");
    if (court.sealed.books.rules >= 4) return;
  }
  const committeeOf = ({ claim }: Vote) => court.trials[claim]?.[round.number === 1 ? "first" : "second"];
  const { rules, clock } = court.sealed.books;
  const key = round.key(ballot.validator);
  const late = votes.flatMap((vote) => {
    const [committee, opened] = [committeeOf(vote), court.trials[vote.claim]?.opened];
    if (rules < 4 || vote.fate !== Fate.LATE || !committee) return [];
    const valid = opened !== undefined && committee.isValid(vote, key, opened.outputs);
    const isNews = rules === 4 ? !committee.delayed.has(vote.slot) : valid && !committee.lateValid.has(vote.slot);
    return isNews ? [{ committee, slot: vote.slot, valid }] : [];
  });
  const taken = court.sealed.takeBallot(hash, row, round.number, votes, late.length);
  const held = !clock.hasServed(keeper, clock.deadline.due);
  if (!taken) {
    for (const { claim, slot } of (held && court.lateVotes.get(hex(hash))) || []) {
      const { lateValid } = at(court.trials, claim).first;
      if (lateValid.has(slot)) lateValid.set(slot, true);
    }
    return;
  }

  const lateVotes = votes.filter(({ fate }) => fate === Fate.LATE);
  if (rules >= 6 && round.number === 1 && lateVotes.length > 0) court.lateVotes.set(hex(hash), lateVotes);
  for (const { committee, slot, valid } of late) {
    if (rules === 4) committee.delayed.set(slot, valid);
    else committee.lateValid.set(slot, held);
  }
  for (const vote of votes.filter(({ fate }) => fate === Fate.COUNTED)) {
    const trial = at(court.trials, vote.claim);
    if (trial.opened) {
      committeeOf(vote)?.mark(vote, key, trial.opened.outputs);
      court.changed.add(trial);
    } else {
      trial.first.votes[vote.slot] = UNMARKED;
      trial.early.push([vote, key]);
    }
  }
}

/** The hash of some claims' briefs as the record has them, or as it had them before an entry. */
export function briefsHashOf(court: Court, round: Round, claims: number[], before?: bigint): Uint8Array {
  const briefs = claims.map((claim) => {
    const trial = court.trials[claim];
    const { host, score } = trial?.claim ?? { host: new Uint8Array(HASH_BYTES), score: 0n };
    const called = trial?.second && (before === undefined || trial.calledIn < before) ? trial.second : undefined;
    return round.encodeBrief({ claim, host, score, listed: called?.listed ?? [] });
  });
  return hashes.briefsHash(briefs);
}

function fateOf(court: Court, round: number, row: number, { claim, slot, tag }: Vote): Fate {
  const trial = court.trials[claim];
  if (!trial) return Fate.NO_SUCH_CLAIM;
  const committee = round === 1 ? trial.first : trial.second;
  const holder = committee ? committee.rows[slot] : at(court.rounds, round - 1).draw.holder(claim, slot);
  if (holder !== row) return Fate.NOT_IN_COMMITTEE;
  const openedTooLate = round === 1 && court.sealed.deadlines.passed.midpoint && !trial.hasFirstCommittee;
  if (!committee || openedTooLate || committee.checks(slot).length === 0) return Fate.NOT_CALLED;
  if (committee.votes[slot] !== 0) return Fate.DUPLICATE;
  if (same(tag, ZERO_TAG) && !trial.isFalse) return Fate.DAMAGED_BRIEF;
  return court.isOver(round) ? Fate.LATE : Fate.COUNTED;
}
