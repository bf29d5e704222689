// Notes which rules an invented log reaches, since agreement on a rule that is never reached shows nothing.
import * as pb from "../../gen/assay/v1/record_pb.js";
import { blsSignedBy, keeperKey } from "../../src/bls.js";
import { Court } from "../../src/court.js";
import { lostQuorumToLateness } from "../../src/duties.js";
import { at, hex, same } from "../../src/frame.js";
import { paramsHash, shareMessage } from "../../src/hashes.js";
import { MAX_SCORE } from "../../src/puzzle.js";
import type { Recount, Replay } from "../../src/replay.js";
import { decodeSamples } from "../../src/samples.js";
import { VALID } from "../../src/sealed.js";
import { UNMARKED, type Trial } from "../../src/trial.js";
import type { Scene } from "./scene.js";

export const PHASES = ["waiting", "challenge", "work", "sealed", "validation", "escalation"] as const;
export type Phase = (typeof PHASES)[number];

export function phaseOf({ stage }: Replay): Phase {
  if (stage.phase !== "court") return stage.phase;
  return stage.court.sealed.deadlines.isOver(1) ? "escalation" : "validation";
}

/** An entry that was applied under rules 2 or later, and how things stood before it. */
interface Step extends Pick<Scene, "books" | "replay"> {
  commands: pb.Command["kind"][];
  was: { rules: number; phase: Phase; now: bigint; onHold: boolean; orders: Set<string>; nextParams: Uint8Array };
}

function listedIDs(books: Step["books"]): bigint[] {
  const kept = books.backups.close();
  return ("backups" in kept ? kept.backups : kept.listedBackups).map(({ id }) => id);
}

/** The entry's first command, if it is a new order and no time passed before it. */
function leadingOrder({ commands: [first], books, was }: Step): (pb.Order & { done: boolean }) | undefined {
  if (first?.case !== "order" || books.now !== was.now || was.orders.has(first.value.id)) return undefined;
  return { ...first.value, done: books.orders.has(first.value.id) };
}

function replaces(step: Step, fresh: boolean): boolean {
  const order = leadingOrder(step);
  return (
    !!order?.replacesParams.length && same(order.replacesParams, step.was.nextParams) === fresh && order.done === fresh
  );
}

function hasDamagedShare({ commands, books }: Step): boolean {
  return commands.some(({ case: kind, value }) => {
    if (kind !== "share" || value.generation !== books.roster.generation) return false;
    return !blsSignedBy(
      keeperKey(books.roster.commits, value.keeper),
      shareMessage(books.networkId, value),
      value.partial,
    );
  });
}

const inEachPhase = (name: string, test: (step: Step) => unknown) =>
  Object.fromEntries(PHASES.map((phase) => [`${name} in ${phase}`, (s: Step) => s.was.phase === phase && test(s)]));

const IN_AN_ENTRY: Record<string, (step: Step) => unknown> = {
  ...inEachPhase("an upgrade", ({ was, books }) => was.rules < books.rules),
  ...inEachPhase("an order at once", (step) => leadingOrder(step)?.atOnce && leadingOrder(step)?.done),
  ...inEachPhase("grace", ({ books, was }) => books.now > was.now + 250n && books.timetable.graceEnd > books.now),
  "an order made from the next params": (step) => replaces(step, true),
  "an order made from other params": (step) => replaces(step, false),
  "the end of a hold": ({ books, was }) => was.phase === "waiting" && was.onHold && !books.onHold,
  "a wait to be due": ({ books, was }) => was.phase === "waiting" && !was.onHold && books.now < books.timetable.dueAt,
  "a damaged share": hasDamagedShare,
  "a ballot of an older version": ({ commands, books }) =>
    commands.some((c) => c.case === "ballot" && (books.rules === 2 ? c.value.checks : c.value.claims).length),
  "all that may be held": ({ books }) => books.room === 0n,
};

const isVoidOn = (subject: (order: pb.Order) => string | undefined) => (step: Step) => {
  const order = leadingOrder(step);
  const cutoff = order && step.books.cutoffs.get(subject(order) ?? "");
  return (
    order &&
    cutoff &&
    !order.done &&
    order.epoch === cutoff.epoch &&
    order.seenIndex < cutoff.index &&
    cutoff.index < step.books.index
  );
};

const WITH_CUTOFFS: Record<string, (step: Step) => unknown> = {
  "a refused ID": ({ books }) => [...books.cutoffs.keys()].some((subject) => subject.startsWith("id ")),
  "a void hold": isVoidOn(({ holdEpoch }) => (holdEpoch === undefined ? undefined : "hold")),
  "void params": isVoidOn(({ params }) => params && "params"),
  "an order from before the upgrade": isVoidOn(() => "all"),
  "a row left out by the order": (step) => leadingOrder(step)?.done && leadingOrder(step)?.leaveOut.length,
  "a move of earnings": (step) => leadingOrder(step)?.done && leadingOrder(step)?.earnings,
};

const IN_A_CHANGE_OF_KEEPERS: Record<string, (step: Step) => unknown> = {
  "a proposal": (step) => leadingOrder(step)?.done && leadingOrder(step)?.roster?.commits.length === 0,
  "a roster that waits across a checkpoint": ({ books }) => books.start.nextRoster?.keepers.length,
  "a join that counts": ({ commands, books }) =>
    commands.some(({ case: kind, value }) => kind === "join" && value.generation === books.roster.generation),
  "a roster that a join has overtaken": isVoidOn(({ id }) => (id.startsWith("overtaken-") ? "keepers" : undefined)),
  "a roster in which keepers move": ({ books }) => books.cutoffs.has(`id moved-${books.index - 1n}`),
  "a roster of other keepers": ({ books }) => books.cutoffs.has(`id swapped-${books.index - 1n}`),
  "a delayed vote that is valid": (step) => anyTrial(step, ({ first }) => [...first.delayed.values()].includes(true)),
  "a delayed vote that is not": (step) => anyTrial(step, ({ first }) => [...first.delayed.values()].includes(false)),
  "a join that does not": ({ commands, books }) => books.nextRoster && commands.some((c) => c.case === "join"),
};

function anyTrial({ replay: { stage } }: Step, test: (trial: Trial) => unknown): boolean {
  return stage.phase === "court" && stage.court instanceof Court && stage.court.trials.some(test);
}

const wordsIn = (trial: Trial) => [...trial.disputes.values()].map((words) => [...words.values()]);

/** Only keepers that rule falsely reach these, apart from the last. */
export const IN_A_DISPUTE: Record<string, (step: Step) => unknown> = {
  "a sample ruled right": (step) => anyTrial(step, ({ ruledRight, accepted }) => ruledRight.size > 0 && accepted),
  "a word each way": (step) => anyTrial(step, (trial) => !trial.isFalse && wordsIn(trial).some((w) => w.length === 2)),
  "a dropped word": (step) =>
    step.books.roster.keepers.length === 2 &&
    anyTrial(step, (trial) => wordsIn(trial).some((w) => w.length === 1 && !w[0])),
  "a dispute across rosters": (step) => anyTrial(step, (trial) => wordsIn(trial).some((w) => w.length === 0)),
};

const lateVote = (costQuorum: boolean, held: boolean) => (step: Step) =>
  step.replay.result &&
  anyTrial(
    step,
    ({ first, isOwed }) =>
      isOwed && lostQuorumToLateness(first) === costQuorum && [...first.lateValid.values()].includes(held),
  );

const WITH_SIGNED_BATCHES: Record<string, (step: Step) => unknown> = {
  ...Object.fromEntries(
    (["seal", "midpoint", "deadline", "secondDeadline"] as const).map((name) => [
      `grace before the ${name}`,
      ({ books }: Step) => books.clock[name].graceUsed,
    ]),
  ),
  "all the grace of a milestone": ({ books }) => books.clock.open.some(({ graceUsed }) => graceUsed === 30_000n),
  "an outage that starts the work again": ({ was, replay, commands }) =>
    was.phase === "work" && phaseOf(replay) === "challenge" && !commands.some((c) => c.case === "order"),
  "a late vote that cost nothing": lateVote(false, false),
  "a late vote that cost a quorum": lateVote(true, false),
  "a held vote that cost a quorum": lateVote(true, true),
  "a late vote in round 2": (step) => anyTrial(step, ({ second }) => second?.lateValid.size),
  "a sample that awaits a second word": (step) =>
    anyTrial(step, (trial) => trial.uncovered.some((sample) => trial.awaitingSecondWord.has(sample))),
  "one keeper that gives up": (step) => anyTrial(step, (t) => !t.givenUp && t.rulings.some(({ givesUp }) => givesUp)),
  "two keepers that give up": (step) => anyTrial(step, (t) => t.rulings.filter(({ givesUp }) => givesUp).length > 1),
  "a backup that has not worked": ({ books }) => listedIDs(books).includes(0n),
  "a full list of backups": ({ books }) => listedIDs(books).length === 8,
  "a forgotten backup": (step) => leadingOrder(step)?.done && leadingOrder(step)?.forgetBackup !== undefined,
};

const origin = (start: pb.Checkpoint) => start.tableOrigin?.params;
const sameUnits = ({ epoch: { params } }: Pick<Recount, "epoch">, start: pb.Checkpoint) =>
  origin(start)?.cost === params?.cost && origin(start)?.workMs === params?.workMs;
const table = (rule: pb.TableRule, same: boolean) => (result: Recount, start: pb.Checkpoint) =>
  result.epoch.tableRule === rule && sameUnits(result, start) === same;
const anyHost = (test: (host: pb.HostRecord) => unknown) => (result: Recount) => result.hosts.some(test);

type Situations = Record<string, (result: Recount, start: pb.Checkpoint) => unknown>;

const UNDER_RULES_2: Situations = {
  "scores, in the same units": table(pb.TableRule.SCORES, true),
  "scores, in other units": table(pb.TableRule.SCORES, false),
  "stands, in the same units": table(pb.TableRule.STANDS, true),
  "stands, in other units": table(pb.TableRule.STANDS, false),
  blend: table(pb.TableRule.BLEND, true),
  "blend shares": table(pb.TableRule.BLEND_SHARES, false),
  "a pace below the score": ({ epoch, hosts }) =>
    epoch.tableRule === pb.TableRule.SCORES &&
    hosts.some(({ claim, payout }) => claim && payout?.nextWeight && payout.nextWeight < claim.score),
  "arrears paid off": ({ epoch, hosts }, start) =>
    epoch.sealAt - epoch.workAt === epoch.params?.workMs &&
    hosts.some(
      ({ seat, payout }) =>
        seat && payout?.unpaid && payout.reward > seat.weight * (origin(start)?.rewardPerUnit ?? 0n),
    ) &&
    sameUnits({ epoch }, start),
  "reward left unpaid": anyHost(({ payout }) => payout?.earned && payout.unpaid),
  "unpaid reward paid": anyHost(({ payout }) => payout && payout.reward > payout.earned),
  "a goodbye": anyHost(({ payout }) => payout?.left),
  "an abandoned claim": anyHost(({ claim }) => claim?.resolution?.outcome === pb.Outcome.ABANDONED),
  "a damaged ballot": anyHost(({ refusedVotes }) => refusedVotes.some(({ fate }) => fate === pb.Fate.DAMAGED_BRIEF)),
};

const anyClaim = (test: (claim: pb.ClaimRecord, epoch: pb.Epoch) => unknown) => (result: Recount) =>
  result.hosts.some(({ claim }) => claim && test(claim, result.epoch));
const refused = (round: number, fates: pb.Fate[]): Situations =>
  Object.fromEntries(
    fates.map((fate) => [
      `${pb.Fate[fate]} in round ${round}`,
      anyHost(({ refusedVotes }) => refusedVotes.some((vote) => vote.round === round && vote.fate === fate)),
    ]),
  );
const { NO_SUCH_CLAIM, NOT_IN_COMMITTEE, NOT_CALLED, DUPLICATE, DAMAGED_BRIEF, LATE } = pb.Fate;
const FATES = [NO_SUCH_CLAIM, NOT_IN_COMMITTEE, NOT_CALLED, DUPLICATE, DAMAGED_BRIEF, LATE];

const UNDER_RULES_3: Situations = {
  ...refused(1, FATES),
  ...refused(2, FATES),
  "an acceptance, then a pass": anyClaim((c) => c.acceptance && c.verdict?.outcome === pb.Outcome.PASSED),
  "an acceptance, then upheld": anyClaim((c) => c.acceptance && c.resolution),
  "a pass with no acceptance": anyClaim((c) => !c.acceptance && c.verdict?.outcome === pb.Outcome.PASSED),
  "a failed claim": anyClaim((c) => c.verdict?.outcome === pb.Outcome.FAILED),
  "a deadlock": anyClaim((c) => c.verdict?.basis === pb.Basis.DEADLOCK),
  "a rejected claim": anyClaim((c) => c.resolution?.outcome === pb.Outcome.REJECTED),
  "upheld by a second committee": anyClaim((c) => c.resolution?.basis === pb.Basis.SECOND_COMMITTEE),
  "upheld by keepers after a call": anyClaim((c) => c.calledAt && c.resolution?.basis === pb.Basis.RERUN),
  "a call too late to be owed": anyClaim((c, epoch) => c.calledAt > epoch.deadline),
  "early votes that are void": anyClaim((c) => c.openedAt && c.firstVotes.includes(UNMARKED)),
  "a fee for an unopened claim": ({ epoch, hosts }) =>
    hosts.some((h) => (h.payout?.fee ?? 0) > (epoch.params?.fee ?? 0)),
  "a backed false claim": anyHost(({ payout }) => payout?.offence === pb.Offence.BACKED_FALSE_CLAIM),
  "a pace below the score": anyHost(({ claim, payout }) => claim && payout?.pace && payout.pace < claim.score),
  "a goodbye": anyHost(({ payout }) => payout?.left),
  "back pay": anyHost(({ payout }) => payout?.backPay),
  "a weight at its cap": anyHost(({ payout }) => payout?.weight === MAX_SCORE),
  "a blend in the same units": table(pb.TableRule.BLEND, true),
  "a blend in other units": table(pb.TableRule.BLEND, false),
  "blend shares": table(pb.TableRule.BLEND_SHARES, false),
  "stands, in unknown units": ({ epoch, after }) => epoch.tableRule === pb.TableRule.STANDS && !origin(after),
  "a table that would be empty": ({ after }) => after.tableOrigin?.carriedEpochs,
  "a table that is no longer carried": ({ epoch, after }) => epoch.carriedEpochs && !after.tableOrigin?.carriedEpochs,
  "new votes on a wide opening": anyClaim(
    (c, e) => e.wideOpenings && !e.inheritedVotes && c.firstVotes.includes(VALID),
  ),
  "inherited votes that pass": anyClaim(
    ({ verdict }, e) => e.inheritedVotes && verdict?.outcome === pb.Outcome.PASSED && verdict.stamp >= e.upgradedAt,
  ),
  "an inherited call": anyClaim((c, epoch) => epoch.inheritedVotes && c.calledAt),
  "an inherited false claim": anyClaim((c) => c.ruledFalse && !c.finding),
};

const UNDER_RULES_4: Situations = {
  "a claim that is given up": anyClaim(({ rulings }) => rulings.some(({ givesUp }) => givesUp)),
  "a wait for the second deadline": anyClaim(
    (c, e) => c.calledAt && !e.dutiesExcused && e.settledAt > e.secondDeadline,
  ),
  "overtime that a claim did not use": anyHost(({ claim, payout }) => claim?.unusedOvertimeMs && payout?.pace),
  "an opening past the second deadline": anyClaim((c, e) => c.openedAt > e.secondDeadline),
  "a settlement that words put off as far as they can": ({ epoch: e }) =>
    e.backloggedAt &&
    e.params &&
    e.settledAt === e.secondDeadline + 2n * (e.params.validationMs + e.params.escalationMs),
  "a capped pace": ({ epoch, hosts }) =>
    epoch.pacesCapped && hosts.some(({ payout: p }) => p && p.pace > 2n * p.weight),
  "shares with no cap": ({ epoch }) => epoch.tableRule === pb.TableRule.BLEND_SHARES && !epoch.pacesCapped,
};

const UNDER_RULES_5: Situations = {
  ...Object.fromEntries(
    Object.entries(UNDER_RULES_3).filter(([name]) => !/inherited|wide opening|back pay/.test(name)),
  ),
  "an epoch that began again under rules 5": ({ epoch }) => epoch.upgradedAt && !epoch.closedOutAt && epoch.attempt,
  ...Object.fromEntries(
    [pb.Outcome.UPHELD, pb.Outcome.REJECTED, pb.Outcome.ABANDONED].map((outcome) => [
      `${pb.Outcome[outcome]} in a close-out`,
      anyClaim(({ resolution: r }, e) => e.closedOutAt && r?.outcome === outcome && r.stamp > e.closedOutAt),
    ]),
  ),
  "a claim after the seal was due": anyClaim(({ unusedOvertimeMs }) => unusedOvertimeMs < 0n),
  "a deadline that waited for heartbeats": ({ epoch: e }) =>
    !e.outageMs && e.params && e.deadline > e.seedAt + e.params.validationMs,
  "a second committee that was needed": anyClaim(
    (c, e) =>
      c.calledAt &&
      c.calledAt < e.midpoint &&
      !e.dutiesExcused &&
      !c.acceptance &&
      c.resolution?.outcome === pb.Outcome.UPHELD &&
      c.resolution.stamp > e.secondDeadline,
  ),
  "a settlement before the second deadline": ({ epoch: e }) =>
    e.counts?.slots && !e.dutiesExcused && e.settledAt <= e.secondDeadline,
};

export const UNDER_A_MODULE: Situations = {
  "a claim that is false at a bonded sample": anyHost(({ payout }) => payout?.offence === pb.Offence.BAD_CLAIM),
  "a claim that is false at another": anyHost(({ claim, payout }) => claim?.ruledFalse && !payout?.offence),
  "a vote over a bonded wrong sample": anyHost(({ payout }) => payout?.offence === pb.Offence.BACKED_FALSE_CLAIM),
  "a wrong vote that costs pay": anyHost(({ payout }) => payout?.wrongVotes && payout.pace && !payout.forgiven),
  "a wrong vote with the duties excused": ({ epoch, hosts }) =>
    epoch.dutiesExcused && hosts.some(({ payout }) => payout?.wrongVotes),
};

export const UNDER_A_MODULE_SINCE_7: Situations = {
  "a wrong vote that is forgiven": anyHost(({ payout }) => payout?.forgiven && payout.pace),
  "a wrong vote that is not": anyHost(({ payout }) => payout?.wrongVotes && !payout.forgiven),
  "a claim that is accepted with no keeper's word on sample 0": anyHost(
    ({ claim, payout }) => payout?.pace && !claim?.rulings.some(({ clean }) => decodeSamples(clean).includes(0)),
  ),
  "a call that lists sample 0": anyHost(({ claim }) => claim?.calledAt && decodeSamples(claim.listed).includes(0)),
};

const WITH_NOTES: Record<string, (step: Step) => unknown> = {
  "a note that raises a claim": ({ commands, replay }) =>
    commands.some(
      (c) => c.case === "notes" && c.value.claims.some(({ host, root }) => replay.pool.claimOf(host)?.root === root),
    ),
};

const inASettlement = (rules: number) =>
  at([UNDER_RULES_2, UNDER_RULES_3, UNDER_RULES_4, UNDER_RULES_5], Math.min(rules, 5) - 2);

const POSTS_PER_QUARTER = 8;
const NINTH_POST = "a ninth post in a quarter";
const POST_AFTER_EIGHT = "a post that follows eight in other quarters";

/** What the invented logs of some rules must reach. */
export function situations(rules: number): string[] {
  // Rules 4 otherwise vote and settle as rules 3 do.
  const underRules4 = Object.keys({ ...IN_AN_ENTRY, ...WITH_CUTOFFS, ...IN_A_CHANGE_OF_KEEPERS, ...UNDER_RULES_4 });
  if (rules === 4) return underRules4.filter((name) => name !== "a ballot of an older version");
  const underRules5 = Object.keys({
    ...IN_AN_ENTRY,
    ...WITH_CUTOFFS,
    ...IN_A_CHANGE_OF_KEEPERS,
    ...WITH_SIGNED_BATCHES,
    ...UNDER_RULES_5,
  });
  const since5 = underRules5.filter((name) => !/older version|upgrade|^grace in|delayed/.test(name));
  if (rules === 5) return since5;
  const since6 = since5.filter((name) => !/close-out|began again under rules 5/.test(name));
  if (rules === 6) return since6;
  // Only an order lists a backup, which the invented markets do.
  if (rules > 6) return [...since6.filter((name) => !/backup/.test(name)), ...Object.keys(WITH_NOTES)];
  return [...Object.keys(IN_AN_ENTRY), ...Object.keys(inASettlement(rules)), NINTH_POST, POST_AFTER_EIGHT];
}

export class Reach {
  readonly reached = new Set<string>();
  /** How often each host's stake has risen, by challenge and host, and by those and the quarter. */
  private readonly posts = new Map<string, number>();

  /** It notes only what happens under the given rules. */
  constructor(private readonly rules: number) {}

  /** Has an entry applied, and notes what it reached. */
  watch({ books, replay }: Scene, entry: pb.Entry, apply: () => void): void {
    const { rules, now, onHold } = books;
    const orders = new Set(books.orders.keys());
    const was = { rules, now, onHold, orders, phase: phaseOf(replay), nextParams: paramsHash(books.nextParams) };
    const stakes = new Map([...books.accounts].map(([key, account]) => [key, account.staked]));
    apply();
    if (books.rules !== this.rules) return;
    const step = { books, replay, was, commands: entry.batch?.commands.map(({ kind }) => kind) ?? [] };
    this.note(
      {
        ...IN_AN_ENTRY,
        ...IN_A_DISPUTE,
        ...WITH_CUTOFFS,
        ...IN_A_CHANGE_OF_KEEPERS,
        ...WITH_SIGNED_BATCHES,
        ...WITH_NOTES,
      },
      step,
    );
    if (replay.result)
      this.note(
        { ...inASettlement(books.rules), ...UNDER_A_MODULE, ...UNDER_A_MODULE_SINCE_7 },
        replay.result,
        books.start,
      );
    if (replay.stage.phase === "work") this.notePosts(step, stakes);
  }

  private note<Args extends unknown[]>(tests: Record<string, (...args: Args) => unknown>, ...args: Args): void {
    for (const [name, test] of Object.entries(tests))
      if (!this.reached.has(name) && test(...args)) this.reached.add(name);
  }

  private notePosts({ books, replay, commands }: Step, stakes: Map<string, bigint>): void {
    const quarter = (4n * (books.now - replay.summary.workAt)) / books.params.workMs;
    for (const { case: kind, value } of commands) {
      if (kind !== "claim") continue;
      const host = hex(value.host);
      const inPhase = `${hex(value.challenge)} ${host}`;
      const inQuarter = `${inPhase} ${quarter}`;
      if (this.posts.get(inQuarter) === POSTS_PER_QUARTER) this.reached.add(NINTH_POST);
      if (books.accounts.get(host)?.staked === stakes.get(host)) continue;
      if (this.posts.get(inPhase) === POSTS_PER_QUARTER) this.reached.add(POST_AFTER_EIGHT);
      for (const key of [inPhase, inQuarter]) this.posts.set(key, (this.posts.get(key) ?? 0) + 1);
    }
  }
}
