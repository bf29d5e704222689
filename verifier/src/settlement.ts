// Offences and payouts.
import { create } from "@bufbuild/protobuf";
import { ClassEpochSchema, Offence, PayoutSchema, type Account, type Params } from "../gen/assay/v1/record_pb.js";
import { absenceOf, forgetExcusedWeight, isAbsent, markUnscaled, settleAbsence } from "./absences.js";
import { endBans, isBanned } from "./bans.js";
import type { Books } from "./books.js";
import { bondOf, unopenedFee } from "./claims.js";
import { MAIN } from "./classes.js";
import type { Court } from "./court.js";
import { cutOff } from "./cutoffs.js";
import { conductByRow, isFalseWithoutBond } from "./duties.js";
import { at, greatest, hex, least, sum } from "./frame.js";
import { inRange, paceOf, reward, worthUnder } from "./money.js";
import { sweepAll } from "./owners.js";
import { countDown } from "./payees.js";
import { ripenOwners } from "./recovery.js";
import type { Member, Settlement } from "./sealed.js";
import { goLive } from "./shadow.js";
import type { Trial } from "./trial.js";
import { weigh, type Standing, type Weighed } from "./weights.js";

interface Party extends Member, Standing {
  trial?: Trial;
  params: Params;
  claimBond: bigint;
}

/** After so many epochs without wrong votes, a validator is forgiven again. */
const FORGIVEN_AFTER = 1000n;

/** Pays every claimant and validator, and records the settlement. */
export function settle(court: Court, workedMs: bigint, wideOpenings: boolean): Settlement {
  const { sealed, trials } = court;
  const { books, deadlines } = sealed;
  const { workMs } = books.params;
  const conduct = conductByRow(court);
  endBans(books);
  const unusedOvertime = ({ index }: Trial) =>
    books.rules < 4 || wideOpenings ? 0n : workedMs - greatest(at(sealed.selection.loggedAfterMs, index), workMs);
  const paceOfClaim = (trial: Trial) => paceOf(trial.claim.score, workMs, workedMs - unusedOvertime(trial));
  const staked = (trial: Trial) => (books.rules >= 5 ? paceOfClaim(trial) : trial.claim.score);
  const parties = sealed.members.map((member): Party => {
    const key = hex(member.account.key);
    const { params } = books.classOf(member);
    const trial = trials[member.claim ?? -1];
    const { owed, done, wrongVotes, backed } = conduct[member.row ?? -1] ?? { owed: 0, done: 0, wrongVotes: 0 };
    const unbonded = trial !== undefined && isFalseWithoutBond(books, trial);
    const { misledEpoch } = member.account;
    const forgiven = wrongVotes > 0 && books.rules >= 7 && (!misledEpoch || books.epoch - misledEpoch > FORGIVEN_AFTER);
    const charged = wrongVotes > 0 && !forgiven;
    const payout = create(PayoutSchema, {
      slotsOwed: BigInt(Math.max(deadlines.dutiesExcused ? done : owed, Number(charged))),
      slotsDone: BigInt(charged ? 0 : done),
      forgiven,
      wrongVotes: BigInt(wrongVotes),
      offence: offenceOf(!!trial?.isFalse && !unbonded && !params.trial, backed),
      offenceClaim: backed,
      left: books.leaving.has(key),
      banned: isBanned(books, member.account),
      backPay: books.backPay.get(key),
    });
    const innocent = payout.offence === Offence.UNSPECIFIED;
    const pace = trial ? paceOfClaim(trial) : 0n;
    if (innocent && trial?.accepted) payout.pace = pace;
    const spoiltPace = trial?.spoilt ? pace : 0n;
    const tooLateToCheck = trial?.givenUp && trial.hasFailedSample && !trial.openedInTime;
    if (trial?.opened && !tooLateToCheck && !unbonded) payout.fee = trial.spoilt ? 0n : params.fee;
    else if (trial && (trial.opened || !wideOpenings)) payout.fee = unopenedFee(params, staked(trial));
    if (params.trial || (deadlines.closedOutAt && !trial?.accepted && !trial?.isFalse)) payout.fee = 0n;
    return {
      ...member,
      trial,
      params,
      claimBond: trial ? bondOf(params, staked(trial)) : 0n,
      payout,
      spoiltPace,
      tableWeight: member.account.weight,
      stays: innocent && !payout.left && !payout.banned,
    };
  });

  const names = books.classes.map(({ name }) => name);
  const tables = books.classes.map((own) => {
    const members = parties.filter((party) => party.class === own.name);
    return weigh(books, own, members, parties.length, deadlines.closedOutAt > 0n);
  });
  const tableOf = (member: { class: string }) => at(tables, names.indexOf(member.class));
  for (const account of books.accounts.values()) if (tableOf(account).unscaled) markUnscaled(account);
  for (const party of parties) pay(books, party, tableOf(party));
  sweepAll(books);
  const partyOf = new Map(parties.map((party) => [party.account, party]));
  for (const account of books.accounts.values()) carryOver(books, account, tableOf(account), partyOf.get(account));
  countDown(books);
  ripenOwners(books);
  goLive(books, (account) => partyOf.get(account)?.payout);
  if (books.uncoveredFees.length > 0 && books.rules === 4) cutOff(books, "loss");
  const records = trials.map((trial) => ({
    ...trial.record(trial.params),
    bond: bondOf(trial.params, staked(trial)),
    unusedOvertimeMs: unusedOvertime(trial),
  }));
  const readyWeightOf = (name: string) =>
    sum(parties, (party) => (party.class === name && party.trial?.claim.knowsNextRules ? party.tableWeight : 0n));
  const classes = books.classes.map(({ name, params }, i) =>
    create(ClassEpochSchema, {
      name,
      params,
      validators: sealed.table.stretch(name).rows.length,
      readyWeight: readyWeightOf(name),
      ...at(tables, i).summary,
    }),
  );
  return {
    hosts: sealed.recordSettlement(parties, records),
    origins: new Map(tables.map(({ origin }, i) => [at(names, i), origin])),
    summary: { ...at(tables, 0).summary, readyWeight: readyWeightOf(MAIN), classes: classes.slice(1) },
  };
}

function pay(books: Books, party: Party, table: Weighed): void {
  const { account, payout, params, stays } = party;
  settleStake(books, party);
  payout.excused = stays && isAbsent(account, books.epoch);
  const { excusedWeight, unscaled, awaitedUntil } = absenceOf(account);
  if (party.class !== account.class && awaitedUntil > 0n && !params.trial) payout.excusedWeight = payout.pace;
  if (party.class === account.class && excusedWeight > 0n)
    payout.excusedWeight = (unscaled && payout.pace) || table.converted(excusedWeight);
  const worth = params.trial ? () => 0n : worthUnder(params, table.summary.peakPace);
  payout.earned = worth(payout.pace);
  const due = reward(worth, payout.pace, payout.weight + payout.excusedWeight, payout.slotsDone, payout.slotsOwed);
  payout.reward = books.reward(account, due);
  const gained = account.earnings + payout.reward - payout.fee - payout.burnt;
  if (gained < 0n && books.rules === 4) cutOff(books, "loss");
  if (books.rules < 4) account.earnings = least(greatest(gained, 0n), account.balance);
  // A machine's may be below 0 until its sweep, which passes them on.
  else account.earnings = account.owner.length > 0 ? gained : inRange(gained);
  if (payout.offence !== Offence.UNSPECIFIED) account.allowance = 0n;
  payout.balance = account.balance;
  payout.bond = account.bond;
  account.weight = payout.nextWeight;
  if (books.rules >= 7 && payout.wrongVotes > 0n) account.misledEpoch = books.epoch;
  const weighted = payout.pace > 0n || (party.trial?.spoilt && payout.nextWeight > 0n);
  if (!weighted || params.trial) return;
  account.weightedEpoch = books.epoch + 1n;
  account.class = party.class;
}

/** Settles an account's absence and class, whether or not it is a party. */
function carryOver(books: Books, account: Account, table: Weighed, party?: Party): void {
  const stays = party?.stays ?? (!books.leaving.has(hex(account.key)) && !isBanned(books, account));
  const idle = {
    excused: stays && isAbsent(account, books.epoch),
    excusedWeight: table.converted(absenceOf(account).excusedWeight),
  };
  settleAbsence(account, books.epoch, stays, party?.payout ?? create(PayoutSchema, idle), party?.trial?.spoilt);
  if (account.class === MAIN || books.nextClasses.some(({ name }) => name === account.class)) return;
  account.class = MAIN;
  forgetExcusedWeight(account);
}

function offenceOf(badClaim: boolean, backed: number | undefined): Offence {
  if (backed !== undefined) return Offence.BACKED_FALSE_CLAIM;
  return badClaim ? Offence.BAD_CLAIM : Offence.UNSPECIFIED;
}

/** Takes the fee, burns what an offence costs, locks one bond behind the next weight, and frees the rest. */
function settleStake({ totals }: Books, { params, account, claimBond, payout, stays }: Party): void {
  if (payout.offence !== Offence.UNSPECIFIED) payout.burnt += claimBond;
  if (payout.offence === Offence.BACKED_FALSE_CLAIM) payout.burnt += account.bond;
  totals.fees += payout.fee;
  totals.burnt += payout.burnt;

  const larger = payout.pace > 0n ? greatest(claimBond, account.bond) : account.bond;
  const locked = stays && payout.nextWeight > 0n ? least(larger, bondOf(params, payout.nextWeight)) : 0n;
  account.balance += account.staked + account.bond - payout.fee - payout.burnt - locked;
  account.bond = locked;
  account.staked = 0n;
}
