// The fate of each vote, and its effect.
import { create } from "@bufbuild/protobuf";
import { Fate, RefusedVoteSchema, type Ballot } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { demand } from "./errors.js";
import { at, hex, same } from "./frame.js";
import { SAMPLES } from "./puzzle.js";
import type { Trial, Validator } from "./trial.js";

const MAX_VOTES = 4096;
const MAX_NOTED = 64;
const MAX_REFUSED_LESS_COUNTED = 4096;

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
function admit(court: Court, { round, claims, choices, checks, sealId, validator: key, seat }: Ballot): Validator {
  demand(round === 1 || round === 2, `it is for round ${round}`);
  demand(claims.length >= 1 && claims.length <= MAX_VOTES, `it has ${claims.length} votes`);
  demand(choices.length === claims.length && checks.length === claims.length, "its lists differ in length");
  demand(same(sealId, court.seal.id), "it names another seal");
  const validator = court.validators.get(hex(key));
  demand(validator, "its signer has no weight");
  const { offset, weight } = at(court.table.rows, validator.row);
  demand(seat?.offset === offset && seat.weight === weight, "it names another seat than its signer's");
  return validator;
}

function fatesOf(court: Court, ballot: Ballot, { row }: Validator): Fate[] {
  const counted = new Set<Trial>();
  return ballot.claims.map((claim, i) => {
    const trial = court.trials[Number(claim)];
    if (!trial) return Fate.NO_SUCH_CLAIM;
    const committee = trial.committee(ballot.round);
    if (!committee) return Fate.NOT_CALLED;
    const slot = committee.rows.indexOf(row);
    if (slot < 0) return Fate.NOT_IN_COMMITTEE;
    if (committee.votes[slot] !== 0 || counted.has(trial)) return Fate.DUPLICATE;
    if (at(ballot.choices, i) > SAMPLES) return Fate.NO_SUCH_SAMPLE;
    if (ballot.checks[i] !== trial.opened?.check) return Fate.DAMAGED_BRIEF;
    if (court.isOver(ballot.round)) return Fate.LATE;
    counted.add(trial);
    return Fate.COUNTED;
  });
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
