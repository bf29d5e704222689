// The counts in a settled epoch's summary, which follow from its facts and its claims' records.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { samplesRun } from "./rules2/rulings.js";
import { decodeSamples } from "./samples.js";
import type { Sealed } from "./sealed.js";
import { isSmall } from "./snapshot.js";
import { UNMARKED } from "./trial.js";

export function countsOf({ books, table, selection, deadlines }: Sealed, hosts: pb.HostRecord[]): pb.Counts {
  const claims = hosts.flatMap(({ claim }) => claim ?? []);
  const sum = (value: (claim: pb.ClaimRecord) => number | boolean) => claims.reduce((n, c) => n + Number(value(c)), 0);
  const facts = (outcome: pb.Outcome) => books.facts.filter((fact) => fact.outcome === outcome).length;
  const small = books.classes.filter((own) => isSmall(table, own, books.rules)).map(({ name }) => name);
  return create(pb.CountsSchema, {
    claims: claims.length,
    opened: sum(({ openedAt }) => openedAt > 0n),
    passed: facts(pb.Outcome.PASSED),
    failed: facts(pb.Outcome.FAILED),
    undecided: facts(pb.Outcome.UNDECIDED),
    upheld: facts(pb.Outcome.UPHELD),
    rejected: facts(pb.Outcome.REJECTED),
    abandoned: facts(pb.Outcome.ABANDONED),
    called: sum(({ calledAt }) => calledAt > 0n),
    slots: BigInt(
      sum(({ openedAt, firstVotes }) => openedAt > 0n && openedAt <= deadlines.midpoint && firstVotes.length),
    ),
    slotsVoted: BigInt(sum(({ firstVotes }) => firstVotes.filter((vote) => vote !== 0 && vote !== UNMARKED).length)),
    validators: table.rows.length,
    keeperSamples: BigInt(sum(({ rulings }) => rulings.reduce((n, ruling) => n + samplesIn(ruling), 0))),
    displaced: selection.displaced,
    knownVerdicts: [...selection.known.values()].reduce((a, b) => a + b),
    acceptedSmall: books.facts.filter((f) => f.outcome === pb.Outcome.UPHELD && small.includes(f.class)).length,
    accepted: books.rules < 3 ? 0 : facts(pb.Outcome.PASSED) + facts(pb.Outcome.UPHELD),
  });
}

/** An upgraded epoch can have rulings of both forms. */
function samplesIn(ruling: pb.Ruling): number {
  if (ruling.scope !== pb.Scope.UNSPECIFIED) return samplesRun(ruling);
  return decodeSamples(ruling.clean).length + Number(ruling.wrong);
}
