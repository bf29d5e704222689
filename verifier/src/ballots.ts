// The fate of each vote, and its effect.
import { create } from "@bufbuild/protobuf";
import { Fate, RefusedVoteSchema, type Ballot } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { demand } from "./errors.js";
import { HASH_BYTES, at, hex, same } from "./frame.js";
import { briefsHash } from "./hashes.js";
import { SAMPLES, checkOf } from "./puzzle.js";
import type { Trial, Validator } from "./trial.js";

const MAX_VOTES = 4096;
const MAX_NOTED = 64;
const MAX_REFUSED_LESS_COUNTED = 4096;

/** The brief hash of a claim that is not opened, or does not exist. */
export const NO_BRIEF = new Uint8Array(HASH_BYTES);

/** Checks the form that a ballot has in a batch of the given version. */
export function checkBallot(version: number, ballot: Ballot): void {
  const votes = ballot.claims.length;
  demand(ballot.round === 1 || ballot.round === 2, `it is for round ${ballot.round}`);
  demand(votes >= 1 && votes <= MAX_VOTES, `it has ${votes} votes`);
  demand(ballot.choices.length === votes, "its lists differ in length");
  const [checks, hashBytes] = version === 1 ? [votes, 0] : [0, HASH_BYTES];
  demand(
    ballot.checks.length === checks && ballot.briefsHash.length === hashBytes,
    `it does not name its briefs as version ${version} does`,
  );
}

/** The hash of a claim's brief, as the record has it now. */
export function briefHashOf(court: Court, claim: bigint): Uint8Array {
  return court.trials[Number(claim)]?.opened?.briefHash ?? NO_BRIEF;
}

/** Takes a signed ballot of this epoch, which has the given hash. */
export function castBallot(court: Court, ballot: Ballot, hash: Uint8Array): void {
  const validator = admit(court, ballot);
  if (court.ballots.has(hex(hash))) return;
  const fates = fatesOf(court, ballot, validator);
  const counted = fates.filter((fate) => fate === Fate.COUNTED).length;
  const refused = fates.length - counted;
  if (counted === 0 && validator.noted.length >= MAX_NOTED) return;
  if (refused > 0 && validator.refusedLessCounted > MAX_REFUSED_LESS_COUNTED) return;

  court.ballots.add(hex(hash));
  validator.refusedLessCounted += refused - counted;
  const { round } = ballot;
  fates.forEach((fate, i) => {
    const claim = at(ballot.claims, i);
    if (fate === Fate.COUNTED) {
      count(court, at(court.trials, Number(claim)), round, validator, Number(at(ballot.choices, i)));
    } else if (validator.noted.length < MAX_NOTED) {
      validator.noted.push(create(RefusedVoteSchema, { round, claim, fate }));
    }
  });
}

/** Finds the voter. No honest keeper logs a ballot that fails these checks. */
function admit(court: Court, { sealId, validator: key, seat }: Ballot): Validator {
  demand(same(sealId, court.seal.id), "it names another seal");
  const validator = court.validators.get(hex(key));
  demand(validator, "its signer has no weight");
  const { offset, weight } = at(court.table.rows, validator.row);
  demand(seat?.offset === offset && seat.weight === weight, "it names another seat than its signer's");
  return validator;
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
    if (court.isOver(ballot.round)) return Fate.LATE;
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
