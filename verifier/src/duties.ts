// Which slots each validator owed, and what it did with them.
import type { Books } from "./books.js";
import type { Court } from "./court.js";
import type { Deadlines } from "./deadlines.js";
import { FIRST_SLOTS, quorum } from "./draw.js";
import { at } from "./frame.js";
import { namesModule } from "./puzzle.js";
import { VALID } from "./sealed.js";
import type { Committee, Trial } from "./trial.js";

/** What a row of the weight table did with its slots. */
interface Conduct {
  owed: number;
  done: number;
  /** Its valid votes over wrong samples that are not bonded. */
  wrongVotes: number;
  /** The lowest false claim whose bonded wrong sample it vouched for. */
  backed?: number;
}

type Duty = "done" | "missed" | "none";

/** Under a module, only the samples below this one are bonded. */
const FIRST_UNBONDED_SAMPLE = 2;

export function isFalseWithoutBond({ rules }: Books, { params, wrongSample = 0 }: Trial): boolean {
  return rules >= 5 && namesModule(params.puzzle) && wrongSample >= FIRST_UNBONDED_SAMPLE;
}

export function conductByRow({ sealed, trials, inheritedVotes }: Court): Conduct[] {
  const conduct = sealed.table.rows.map((): Conduct => ({ owed: 0, done: 0, wrongVotes: 0 }));
  if (inheritedVotes) return conduct;
  const dutyOf = sealed.books.rules < 5 ? dutyBeforeRules5 : duty;
  for (const trial of trials.filter(({ givenUp, spoilt }) => !givenUp && !spoilt)) {
    for (const committee of [trial.hasFirstCommittee ? trial.first : undefined, trial.second]) {
      committee?.rows.forEach((row, slot) => {
        const [holder, checks] = [at(conduct, row), committee.checks(slot)];
        if (trial.wrongSample !== undefined) {
          if (committee.votes[slot] !== VALID || !checks.includes(trial.wrongSample)) return;
          if (isFalseWithoutBond(sealed.books, trial)) holder.wrongVotes++;
          else holder.backed ??= trial.index;
        } else if (checks.length > 0) {
          const state = dutyOf(sealed.deadlines, trial, committee, slot);
          holder.owed += Number(state !== "none");
          holder.done += Number(state === "done");
        }
      });
    }
  }
  return conduct;
}

/** Whether a first committee would have had a valid quorum if its late votes had counted. */
export function lostQuorumToLateness({ valid, lateValid }: Committee): boolean {
  return valid < quorum(FIRST_SLOTS) && valid + lateValid.size >= quorum(FIRST_SLOTS);
}

function duty({ lastOwedCall, secondDeadline }: Deadlines, trial: Trial, committee: Committee, slot: number): Duty {
  const held = committee.lateValid.get(slot);
  if (committee.votes[slot] === VALID || held) return "done";
  const lateValid = held !== undefined;
  if (committee === trial.first) return lateValid && !lostQuorumToLateness(committee) ? "done" : "missed";
  if (lateValid) return "done";
  const acceptedAt = (trial.acceptance ?? trial.resolution ?? trial.verdict)?.stamp ?? 0n;
  return trial.calledAt <= lastOwedCall && acceptedAt > secondDeadline ? "missed" : "none";
}

function dutyBeforeRules5(deadlines: Deadlines, trial: Trial, committee: Committee, slot: number): Duty {
  if (committee === trial.second && trial.calledAt > deadlines.lastOwedCall) return "none";
  if (deadlines.backloggedAt && committee.delayed.get(slot)) return "none";
  return committee.votes[slot] === VALID ? "done" : "missed";
}
