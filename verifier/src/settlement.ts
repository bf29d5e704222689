// Offences, payouts and the host records of a settled epoch.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { bondOf } from "./claims.js";
import type { Court } from "./court.js";
import { EMPTY, MAX_INT64, at, greatest, hex, least } from "./frame.js";
import { chainPayout } from "./hashes.js";
import { VALID, type Trial, type Validator } from "./trial.js";

/** What a row of the weight table did with its slots. */
interface Conduct {
  owed: number;
  done: number;
  /** The lowest false claim on which it voted valid. */
  backed?: number;
}

/** A claimant, a validator or both. */
interface Party {
  account: pb.Account;
  trial?: Trial;
  validator?: Validator;
  payout: pb.Payout;
}

/** Pays every claimant and validator, records the settlement, and returns their records in order of key. */
export function settle(court: Court): pb.HostRecord[] {
  const { books } = court;
  const conduct = conductByRow(court);
  const keys = [...new Set([...court.claimants.keys(), ...court.validators.keys()])].sort();
  const parties = keys.map((key): Party => {
    const [trial, validator] = [court.claimants.get(key), court.validators.get(key)];
    const { owed, done, backed }: Conduct = validator ? at(conduct, validator.row) : { owed: 0, done: 0 };
    const [offence, offenceClaim] = offenceOf(trial, validator?.falseOn, backed);
    const duty = { slotsOwed: BigInt(court.dutiesExcused ? done : owed), slotsDone: BigInt(done) };
    const payout = create(pb.PayoutSchema, { offence, offenceClaim, ...duty });
    return { account: books.account(Buffer.from(key, "hex")), trial, validator, payout };
  });

  const nobodyEarns = !parties.some((party) => party.trial && innocent(party));
  const allOffend = !parties.some((party) => party.validator && innocent(party));
  for (const party of parties) pay(books, party, nobodyEarns && (innocent(party) || allOffend));
  const digest = parties.reduce((chain, { account, payout }) => chainPayout(chain, account.key, payout), EMPTY);
  books.record({ outcome: pb.Outcome.SETTLED, digest });
  return parties.map((party) => hostRecord(court, party));
}

function innocent({ payout }: Party): boolean {
  return payout.offence === pb.Offence.UNSPECIFIED;
}

function conductByRow(court: Court): Conduct[] {
  const conduct = court.table.rows.map((): Conduct => ({ owed: 0, done: 0 }));
  for (const { first, second, isFalse, index } of court.trials) {
    first?.rows.forEach((row, slot) => {
      at(conduct, row).owed++;
      if (first.votes[slot] !== 0) at(conduct, row).done++;
    });
    for (const committee of isFalse ? [first, second] : []) {
      committee?.rows.forEach((row, slot) => {
        if (committee.votes[slot] === VALID) at(conduct, row).backed ??= index;
      });
    }
  }
  return conduct;
}

function offenceOf(trial?: Trial, falselyAccused?: number, backed?: number): [pb.Offence, number] {
  if (falselyAccused !== undefined) return [pb.Offence.FALSE_ACCUSATION, falselyAccused];
  if (backed !== undefined) return [pb.Offence.BACKED_FALSE_CLAIM, backed];
  if (trial && !trial.accepted) return [pb.Offence.BAD_CLAIM, 0];
  return [trial?.isFalse ? pb.Offence.FORFEIT : pb.Offence.UNSPECIFIED, 0];
}

function pay(books: Books, party: Party, weightStands: boolean): void {
  const { account, trial, payout } = party;
  if (payout.offence === pb.Offence.FALSE_ACCUSATION || payout.offence === pb.Offence.BACKED_FALSE_CLAIM) {
    payout.burnt = account.bond;
    account.bond = 0n;
  }
  if (!weightStands) {
    account.balance += account.bond;
    account.bond = account.weight = 0n;
  }
  if (trial) {
    const { score } = trial.claim;
    payout.fee = books.params.fee;
    account.staked = 0n;
    if (innocent(party)) {
      payout.reward = rewardOf(books, score, payout);
      account.bond = bondOf(books.params, score);
      account.weight = score;
    } else {
      payout.burnt += bondOf(books.params, score);
    }
  }
  account.balance += payout.reward;
  books.totals.fees += payout.fee;
  books.totals.rewarded += payout.reward;
  books.totals.burnt += payout.burnt;
  payout.nextWeight = account.weight;
  payout.balance = account.balance;
  payout.bond = account.bond;
}

function rewardOf({ params, totals }: Books, score: bigint, { slotsOwed, slotsDone }: pb.Payout): bigint {
  const whole = score * params.rewardPerUnit;
  const earned = slotsOwed === 0n ? whole : (whole * slotsDone) / slotsOwed;
  return least(earned, greatest(0n, MAX_INT64 - totals.credited - totals.rewarded));
}

function hostRecord({ books, table, selection }: Court, { account, trial, validator, payout }: Party): pb.HostRecord {
  const row = validator && at(table.rows, validator.row);
  return create(pb.HostRecordSchema, {
    epoch: books.epoch,
    key: account.key,
    name: selection.names.get(hex(account.key)),
    seat: row && { offset: row.offset, weight: row.weight },
    claim: trial && claimRecord(books.params, trial),
    payout,
    refusedVotes: validator?.noted,
  });
}

function claimRecord(params: pb.Params, trial: Trial): pb.ClaimRecord {
  return create(pb.ClaimRecordSchema, {
    index: trial.index,
    score: trial.claim.score,
    root: trial.claim.root,
    bond: bondOf(params, trial.claim.score),
    openedAt: trial.opened?.at,
    calledAt: trial.second && trial.escalatedAt,
    firstVotes: trial.first?.votes,
    secondVotes: trial.second?.votes,
    rulings: trial.rulings,
    ruledFalse: trial.isFalse,
    verdict: trial.verdict,
    resolution: trial.resolution,
    check: trial.opened?.check,
  });
}
