// The fate of each vote, and its effect.
import { Fate, type Ballot } from "../../gen/assay/v1/record_pb.js";
import { demand } from "../errors.js";
import { HASH_BYTES, at, same } from "../frame.js";
import { briefsHash } from "../hashes.js";
import { MAX_VOTES } from "../limits.js";
import { SAMPLES } from "../puzzle.js";
import { NO_BRIEF, checkOf } from "./briefs.js";
import type { Court } from "./court.js";
import type { Trial, Validator } from "./trial.js";

/** Checks the form that a ballot has in a batch of the given version. */
export function checkBallot(version: number, ballot: Ballot): void {
  const votes = ballot.claims.length;
  demand(ballot.round === 1 || ballot.round === 2, `it is for round ${ballot.round}`);
  demand(votes >= 1 && votes <= MAX_VOTES, `it has ${votes} votes`);
  demand(ballot.votes.length === 0, "it has a field of a later version");
  demand(ballot.choices.length === votes, "its lists differ in length");
  const [checks, hashBytes] = version === 1 ? [votes, 0] : [0, HASH_BYTES];
  demand(
    ballot.checks.length === checks && ballot.briefsHash.length === hashBytes,
    `it does not name its briefs as version ${version} does`,
  );
}

/** The hash of a claim's brief, as the record has it now. */
export function briefHashOf(court: Court, claim: bigint): Uint8Array {
  return court.trials[Number(claim)]?.briefHash ?? NO_BRIEF;
}

/** Takes a signed ballot of this epoch, which has the given hash. */
export function castBallot(court: Court, ballot: Ballot, hash: Uint8Array): void {
  const { round } = ballot;
  const validator = at(court.validators, court.sealed.rowOf(ballot));
  const votes = fatesOf(court, ballot, validator).map((fate, i) => {
    return { fate, claim: at(ballot.claims, i), choice: Number(at(ballot.choices, i)) };
  });
  const taken = court.sealed.takeBallot(hash, validator.row, round, votes);
  if (!taken) return;
  for (const { claim, choice } of votes.filter(({ fate }) => fate === Fate.COUNTED)) {
    count(court, at(court.trials, Number(claim)), round, validator, choice);
  }
}

function fatesOf(court: Court, ballot: Ballot, { row }: Validator): Fate[] {
  const counted = new Set<Trial>();
  const sound = soundBriefs(court, ballot);
  return ballot.claims.map((claim, i) => {
    const trial = court.trials[Number(claim)];
    if (!trial) return Fate.NO_SUCH_CLAIM;
    const committee = trial.committee(ballot.round);
    if (!committee) return Fate.NOT_CALLED;
    const slot = committee.rows.indexOf(row);
    if (slot < 0) return Fate.NOT_IN_COMMITTEE;
    if (committee.votes[slot] !== 0 || counted.has(trial)) return Fate.DUPLICATE;
    if (at(ballot.choices, i) > SAMPLES) return Fate.NO_SUCH_SAMPLE;
    if (!sound[i]) return Fate.DAMAGED_BRIEF;
    if (court.sealed.deadlines.isOver(ballot.round)) return Fate.LATE;
    counted.add(trial);
    return Fate.COUNTED;
  });
}

/** For each vote, whether it was worked out from the record's brief. */
function soundBriefs(court: Court, ballot: Ballot): boolean[] {
  const briefs = ballot.claims.map((claim) => briefHashOf(court, claim));
  if (ballot.checks.length > 0) return briefs.map((brief, i) => checkOf(brief) === ballot.checks[i]);
  const allSound = same(ballot.briefsHash, briefsHash(briefs));
  return briefs.map(() => allSound);
}

function count(court: Court, trial: Trial, round: number, validator: Validator, choice: number): void {
  trial.committee(round)?.fill(validator.row, choice);
  if (choice > 0) {
    const dispute = trial.dispute(choice - 1);
    dispute.accusers.push(validator);
    validator.accused.push(trial);
    if (dispute.ruledRight) court.convict(validator, trial);
  }
  court.review(trial);
}
