// Notes which rules an invented log reaches, since agreement on a rule that is never reached shows nothing.
import * as pb from "../../gen/assay/v1/record_pb.js";
import { blsSignedBy, keeperKey } from "../../src/bls.js";
import { hex, same } from "../../src/frame.js";
import { paramsHash, shareMessage } from "../../src/hashes.js";
import type { Recount, Replay } from "../../src/replay.js";
import type { Scene } from "./scene.js";

export const PHASES = ["waiting", "challenge", "work", "sealed", "validation", "escalation"] as const;
export type Phase = (typeof PHASES)[number];

export function phaseOf({ stage }: Replay): Phase {
  if (stage.phase !== "court") return stage.phase;
  return stage.court.isOver(1) ? "escalation" : "validation";
}

/** An entry that was applied under rules 2, and how things stood before it. */
interface Step extends Pick<Scene, "books" | "replay"> {
  commands: pb.Command["kind"][];
  was: { rules: number; phase: Phase; now: bigint; onHold: boolean; orders: Set<string>; nextParams: Uint8Array };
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
  ...inEachPhase("an upgrade", ({ was }) => was.rules === 1),
  ...inEachPhase("an order at once", (step) => leadingOrder(step)?.atOnce && leadingOrder(step)?.done),
  ...inEachPhase("grace", ({ books, was }) => books.now > was.now + 250n && books.timetable.graceEnd > books.now),
  "an order made from the next params": (step) => replaces(step, true),
  "an order made from other params": (step) => replaces(step, false),
  "the end of a hold": ({ books, was }) => was.phase === "waiting" && was.onHold && !books.onHold,
  "a wait to be due": ({ books, was }) => was.phase === "waiting" && !was.onHold && books.now < books.timetable.dueAt,
  "a damaged share": hasDamagedShare,
  "a batch of version 1 with a ballot": ({ commands }) =>
    commands.some((c) => c.case === "ballot" && c.value.checks.length),
  "all that may be held": ({ books }) => books.room === 0n,
};

const origin = (start: pb.Checkpoint) => start.tableOrigin?.params;
const sameUnits = ({ epoch: { params } }: Pick<Recount, "epoch">, start: pb.Checkpoint) =>
  origin(start)?.cost === params?.cost && origin(start)?.workMs === params?.workMs;
const table = (rule: pb.TableRule, same: boolean) => (result: Recount, start: pb.Checkpoint) =>
  result.epoch.tableRule === rule && sameUnits(result, start) === same;
const anyHost = (test: (host: pb.HostRecord) => unknown) => (result: Recount) => result.hosts.some(test);

const IN_A_SETTLEMENT: Record<string, (result: Recount, start: pb.Checkpoint) => unknown> = {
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

const POSTS_PER_QUARTER = 8;
const NINTH_POST = "a ninth post in a quarter";
const POST_AFTER_EIGHT = "a post that follows eight in other quarters";

export const RULES = [...Object.keys(IN_AN_ENTRY), ...Object.keys(IN_A_SETTLEMENT), NINTH_POST, POST_AFTER_EIGHT];

export class Reach {
  readonly reached = new Set<string>();
  /** How often each host's stake has risen, by challenge and host, and by those and the quarter. */
  private readonly posts = new Map<string, number>();

  /** Has an entry applied, and notes what it reached. */
  watch({ books, replay }: Scene, entry: pb.Entry, apply: () => void): void {
    const { rules, now, onHold } = books;
    const orders = new Set(books.orders.keys());
    const was = { rules, now, onHold, orders, phase: phaseOf(replay), nextParams: paramsHash(books.nextParams) };
    const stakes = new Map([...books.accounts].map(([key, account]) => [key, account.staked]));
    apply();
    if (books.rules === 1) return;
    const step = { books, replay, was, commands: entry.batch?.commands.map(({ kind }) => kind) ?? [] };
    this.note(IN_AN_ENTRY, step);
    if (replay.result) this.note(IN_A_SETTLEMENT, replay.result, books.start);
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
