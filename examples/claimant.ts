// Works, claims, and opens the claim that was sealed.
import { setImmediate as letOthersRun } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { NodeService } from "../verifier/gen/assay/v1/api_pb.js";
import { ClaimSchema, OpeningSchema, Phase, Reason } from "../verifier/gen/assay/v1/record_pb.js";
import { stakeOf } from "../verifier/src/claims.js";
import { saltOf } from "../verifier/src/compact.js";
import { same } from "../verifier/src/frame.js";
import { claimHash, openingHash } from "../verifier/src/hashes.js";
import { hasFailed, jobOf, picksOf, shortOutput, shortRunner, unitOutput } from "../verifier/src/puzzle.js";
import { ALL_SAMPLES } from "../verifier/src/samples.js";
import type { Attempt } from "./attempt.js";
import { Refused } from "./refusal.js";
import { RULES } from "./rules.js";
import { Tree } from "./tree.js";

/** How long work may keep the host's other tasks waiting. */
const SLICE_MS = 20;
/** The last post leaves this long before the seal to change keepers. */
const LAST_POST_MS = 10_000;

export class Claimant {
  private readonly job: Uint8Array;
  private readonly tree: Tree;
  private hasFailedUnit = false;

  constructor(private readonly attempt: Attempt) {
    this.job = jobOf(attempt.keepers.networkId, attempt.epoch, attempt.challenge, attempt.key.public);
    this.tree = new Tree(saltOf(attempt.keepers.networkId, attempt.epoch, attempt.key.public));
  }

  /** Works towards maxScore until the seal, and raises the claim on the way. */
  async claim(maxScore: bigint): Promise<void> {
    const { watcher, epoch, params, signal } = this.attempt;
    let posted = Number(watcher.standing.score);
    let postedAt = watcher.now();
    while (watcher.epoch.phase === Phase.WORK) {
      const goal = Number(this.affordable(this.hasFailedUnit ? BigInt(this.tree.units) : maxScore));
      const score = Math.min(this.tree.units, goal);
      const due = score === goal || watcher.now() >= this.nextPostAt(postedAt);
      if (due && score > posted && score >= params.minScore) {
        postedAt = watcher.now();
        // After a debit, the next answer says what the funds cover.
        if ((await this.post(score)) === Reason.UNFUNDED) await watcher.next(signal);
        else posted = score;
      } else if (score < goal) {
        await this.work(goal);
        if (this.tree.units === goal) {
          const limit = BigInt(goal) === maxScore ? "--max-score" : "a lack of funds";
          console.error(`epoch ${epoch}: ${limit} stops the work at a score of ${goal}`);
        }
      } else {
        await watcher.next(signal);
      }
    }
  }

  /** Opens the sealed claim, which need not be the last one sent. */
  async open(): Promise<void> {
    const { keepers, key, watcher, epoch, params, signal } = this.attempt;
    const seal = await watcher.seal(signal);
    const { score, root, opened } = watcher.standing;
    if (score === 0n || opened) return;
    // After a restart, the outputs have to be computed again.
    while (this.tree.units < score && !this.hasFailedUnit) await this.work(Number(score));
    if (this.tree.units < score) throw new Error("the module fails on a unit of the claim");

    const { outputs, proof } = this.tree.open(Number(score), picksOf(seal.id, key.public, score));
    const opening = create(OpeningSchema, { epoch, sealId: seal.id, host: key.public, score, root, outputs, proof });
    const runAgain = shortRunner(params, this.job, opening);
    if (!ALL_SAMPLES.every((sample) => same(runAgain(sample), shortOutput(outputs, sample)))) {
      throw new Error("this machine has computed wrongly, so the claim stays unopened to keep its bond");
    }
    opening.signature = key.sign(openingHash(keepers.networkId, opening));
    await keepers.call(NodeService.method.postOpening, { opening }, { signal });
    console.log(`epoch ${epoch}: opened a score of ${score}`);
  }

  /** The highest score, up to a limit, whose stake the account covers. */
  private affordable(limit: bigint): bigint {
    const { params, watcher } = this.attempt;
    const { balance = 0n, staked = 0n } = watcher.standing.account ?? {};
    let [low, high] = [0n, limit];
    while (low < high) {
      const middle = (low + high + 1n) / 2n;
      if (stakeOf(RULES, params, middle) <= balance + staked) low = middle;
      else high = middle - 1n;
    }
    return low;
  }

  /** One post in each quarter of the phase, and a last one before the seal, which an outage may move. */
  private nextPostAt(postedAt: number): number {
    const quarterMs = Number(this.attempt.params.workMs) / 4;
    const lastAt = Number(this.attempt.watcher.epoch.sealAt) - Math.min(LAST_POST_MS, quarterMs);
    return postedAt < lastAt ? Math.min(postedAt + quarterMs, lastAt) : Infinity;
  }

  private async work(goal: number): Promise<void> {
    const { params, signal } = this.attempt;
    const end = performance.now() + SLICE_MS;
    while (this.tree.units < goal && performance.now() < end) {
      const output = unitOutput(params, this.job, this.tree.units);
      // A claim that has such a unit as a sample cannot be opened, so this host claims only the units before it.
      this.hasFailedUnit = hasFailed(params, output);
      if (this.hasFailedUnit) break;
      this.tree.add(output);
    }
    await letOthersRun(undefined, { signal });
  }

  /** Returns the reason if the claim is refused. */
  private async post(score: number): Promise<Reason | undefined> {
    const { keepers, key, epoch, challenge, signal } = this.attempt;
    const root = this.tree.root(score);
    const claim = create(ClaimSchema, { epoch, challenge, host: key.public, score: BigInt(score), root });
    claim.signature = key.sign(claimHash(keepers.networkId, claim));
    try {
      await keepers.call(NodeService.method.postClaim, { claim }, { signal });
      console.log(`epoch ${epoch}: claimed a score of ${score}`);
      return undefined;
    } catch (error) {
      // An earlier post still stands, and has to be opened.
      if (!(error instanceof Refused)) throw error;
      console.error(`epoch ${epoch}: ${error.message}`);
      return error.refusal.reason;
    }
  }
}
