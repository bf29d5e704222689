// The counts in a settled epoch's summary.
import { create } from "@bufbuild/protobuf";
import { CountsSchema, Outcome, type Counts, type Ruling } from "../gen/assay/v1/record_pb.js";
import type { Court } from "./court.js";
import { samplesOf } from "./rulings.js";
import type { Trial } from "./trial.js";

export function countsOf({ books, trials, table, selection }: Court): Counts {
  const sum = (value: (trial: Trial) => number | boolean) => trials.reduce((n, trial) => n + Number(value(trial)), 0);
  const facts = (outcome: Outcome) => books.facts.filter((fact) => fact.outcome === outcome).length;
  return create(CountsSchema, {
    claims: trials.length,
    opened: sum((trial) => trial.opened !== undefined),
    passed: facts(Outcome.PASSED),
    failed: facts(Outcome.FAILED),
    undecided: facts(Outcome.UNDECIDED),
    upheld: facts(Outcome.UPHELD),
    rejected: facts(Outcome.REJECTED),
    abandoned: facts(Outcome.ABANDONED),
    called: sum((trial) => trial.second !== undefined),
    slots: BigInt(sum(({ first }) => first?.rows.length ?? 0)),
    slotsVoted: BigInt(sum(({ first }) => (first ? first.valid + first.invalid : 0))),
    validators: table.rows.length,
    keeperSamples: BigInt(sum(({ rulings }) => rulings.reduce((n, ruling) => n + samplesRun(ruling), 0))),
    displaced: selection.displaced,
    knownVerdicts: selection.known,
  });
}

function samplesRun(ruling: Ruling): number {
  const [from, to] = samplesOf(ruling);
  return (ruling.wrong ? ruling.sample + 1 : to) - from;
}
