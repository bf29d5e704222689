// Offences, payouts and the host records of a settled epoch.
import { create } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import type { Books } from "../books.js";
import { bondOf } from "../claims.js";
import { MAIN } from "../classes.js";
import { EMPTY, MAX_INT64, at, greatest, hex, least } from "../frame.js";
import { VALID, type Member, type Settlement } from "../sealed.js";
import { checkOf } from "./briefs.js";
import type { Court } from "./court.js";
import type { Trial } from "./trial.js";
import { NextTable, type Standing } from "./weights.js";

/** What a row of the weight table did with its slots. */
interface Conduct {
  owed: number;
  done: number;
  /** The lowest false claim on which it voted valid. */
  backed?: number;
}

/** A claimant, a validator or both. */
interface Party extends Member, Standing {
  trial?: Trial;
  payout: pb.Payout;
}

/** Pays every claimant and validator, and records the settlement. Their records are in order of key. */
export function settle(court: Court, workedMs: bigint): Settlement {
  const { books, sealed } = court;
  const conduct = conductByRow(court);
  const parties = sealed.members.map((member): Party => {
    const { account } = member;
    const [trial, validator] = [court.trials[member.claim ?? -1], court.validators[member.row ?? -1]];
    const { owed, done, backed }: Conduct = validator ? at(conduct, validator.row) : { owed: 0, done: 0 };
    const [offence, offenceClaim] = offenceOf(books.rules, trial, validator?.falseOn, backed);
    const duty = { slotsOwed: BigInt(sealed.deadlines.dutiesExcused ? done : owed), slotsDone: BigInt(done) };
    const payout = create(pb.PayoutSchema, {
      offence,
      offenceClaim,
      left: books.leaving.has(hex(account.key)),
      ...duty,
    });
    const innocent = offence === pb.Offence.UNSPECIFIED;
    const score = innocent && trial?.accepted ? trial.claim.score : 0n;
    return { ...member, trial, payout, weight: account.weight, score, stays: innocent && !payout.left };
  });

  const table = new NextTable(books, workedMs, parties);
  for (const party of parties) {
    party.payout.nextWeight = party.account.weight = table.weightOf(party);
    if (party.account.weight > 0n) party.account.weightedEpoch = books.epoch + 1n;
    settleStake(books, table, party);
    payReward(books, table, party);
    party.payout.balance = party.account.balance;
    party.payout.bond = party.account.bond;
  }
  const records = court.trials.map((trial) => claimRecord(books, trial));
  const { rule: tableRule, stayingWeight, backedWeight } = table;
  return {
    hosts: sealed.recordSettlement(parties, records),
    origins: new Map([[MAIN, table.origin()]]),
    summary: books.rules > 1 ? { tableRule, stayingWeight, backedWeight } : {},
  };
}

function conductByRow(court: Court): Conduct[] {
  const conduct = court.validators.map((): Conduct => ({ owed: 0, done: 0 }));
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

function offenceOf(rules: number, trial?: Trial, falselyAccused?: number, backed?: number): [pb.Offence, number] {
  if (falselyAccused !== undefined) return [pb.Offence.FALSE_ACCUSATION, falselyAccused];
  if (backed !== undefined) return [pb.Offence.BACKED_FALSE_CLAIM, backed];
  if (trial && !trial.accepted && (trial.opened || rules === 1)) return [pb.Offence.BAD_CLAIM, 0];
  return [trial?.isFalse ? pb.Offence.FORFEIT : pb.Offence.UNSPECIFIED, 0];
}

/** Takes the fee, burns what an offence costs, locks one bond behind the next weight, and frees the rest. */
function settleStake({ params, totals }: Books, table: NextTable, { account, trial, payout, score }: Party): void {
  const { offence } = payout;
  const votedFalsely = offence === pb.Offence.FALSE_ACCUSATION || offence === pb.Offence.BACKED_FALSE_CLAIM;
  const staked = trial ? bondOf(params, trial.claim.score) : 0n;
  const claimBond = offence === pb.Offence.UNSPECIFIED ? staked : 0n;
  const oldBond = votedFalsely ? 0n : account.bond;
  payout.fee = trial ? params.fee : 0n;
  payout.burnt = staked - claimBond + account.bond - oldBond;
  totals.fees += payout.fee;
  totals.burnt += payout.burnt;

  if (payout.nextWeight === 0n || payout.left) account.bond = 0n;
  else if (table.rule === pb.TableRule.SCORES) account.bond = claimBond;
  else account.bond = score > 0n ? greatest(claimBond, oldBond) : oldBond;
  account.balance += claimBond + oldBond - account.bond;
  account.staked = 0n;
}

function payReward(books: Books, table: NextTable, party: Party): void {
  const { account, payout } = party;
  if (payout.offence !== pb.Offence.UNSPECIFIED) {
    account.unpaid = 0n;
    return;
  }
  const earned = party.score * books.params.rewardPerUnit;
  const total = least(account.unpaid + earned, MAX_INT64);
  const due = table.dueOf(party, total, earned);
  const reward = payout.slotsOwed === 0n ? due : (due * payout.slotsDone) / payout.slotsOwed;
  payout.reward = books.reward(account, reward);
  payout.earned = books.rules === 1 ? 0n : earned;
  payout.unpaid = account.unpaid = payout.left ? 0n : total - due;
}

/** Rules 1 keep only the start of a brief's hash. */
function claimRecord({ params, rules }: Books, trial: Trial): pb.ClaimRecord {
  const record = trial.record(params);
  return rules === 1 && trial.briefHash ? { ...record, briefHash: EMPTY, check: checkOf(trial.briefHash) } : record;
}
