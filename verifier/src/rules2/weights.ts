// The next weight table, and how much of each key's reward it makes due.
import { create } from "@bufbuild/protobuf";
import { TableOriginSchema, TableRule, type TableOrigin } from "../../gen/assay/v1/record_pb.js";
import type { Books } from "../books.js";
import { MAX_UINT64, greatest, least } from "../frame.js";
import { paceOf } from "../money.js";

/** Scores become the weights if they back this many tenths of the weight that stays. */
const BACKED_TENTHS = 9n;
/** A blend moves a weight one of this many steps towards its score. */
const BLEND_STEPS = 5n;
/** A blend of shares first scales the weights up to at least this mean. */
const MEAN_SCALED_WEIGHT = 1024n;
/** In a blend of shares, all scores together are worth at least one of this many parts of the weight. */
const WORTH_PARTS = 128n;

/** A claimant or validator, as the table sees it. */
export interface Standing {
  weight: bigint;
  /** That of its accepted claim, or 0 if it has none or has an offence. */
  score: bigint;
  /** It has no offence and does not leave. */
  stays: boolean;
}

export class NextTable {
  readonly rule: TableRule;
  readonly stayingWeight: bigint;
  readonly backedWeight: bigint;
  private readonly otherUnits: boolean;
  private readonly scores: bigint;
  private readonly factor: bigint;
  private readonly worth: bigint;

  constructor(
    private readonly books: Books,
    /** How long the work phase lasted, which outages can make longer than its window. */
    private readonly workedMs: bigint,
    standings: readonly Standing[],
  ) {
    const { params, origin } = books;
    const staying = standings.filter(({ stays }) => stays);
    const sum = (part: (standing: Standing) => bigint) => staying.reduce((total, one) => total + part(one), 0n);
    const old = origin.params;
    this.otherUnits = old?.puzzle !== params.puzzle || old.cost !== params.cost || old.workMs !== params.workMs;
    this.scores = sum(({ score }) => this.paceOf(score));
    this.stayingWeight = sum(({ weight }) => weight);
    this.backedWeight = sum(({ weight, score }) =>
      this.otherUnits && score > 0n ? weight : least(weight, this.paceOf(score)),
    );

    const scaledTotal = sum(({ weight }) => (weight > 0n ? MEAN_SCALED_WEIGHT : 0n));
    this.factor = this.stayingWeight === 0n ? 0n : (scaledTotal + this.stayingWeight - 1n) / this.stayingWeight;
    this.worth = greatest(this.backedWeight * this.factor, (this.stayingWeight * this.factor) / WORTH_PARTS);

    this.rule = this.chooseRule();
  }

  weightOf({ weight, score, stays }: Standing): bigint {
    if (this.rule === TableRule.STANDS) return stays || this.stayingWeight === 0n ? weight : 0n;
    if (!stays) return 0n;
    const pace = this.paceOf(score);
    if (this.rule === TableRule.SCORES) return pace;
    const [from, to] =
      this.rule === TableRule.BLEND ? [weight, pace] : [weight * this.factor, (pace * this.worth) / this.scores];
    const blended = ((BLEND_STEPS - 1n) * from + to) / BLEND_STEPS;
    return score > 0n ? greatest(blended, 1n) : blended;
  }

  /** The part of a key's unpaid total, of which `earned` is new, that is due now. */
  dueOf(standing: Standing, total: bigint, earned: bigint): bigint {
    if (this.paysAtOnce) return total;
    const { params, origin } = this.books;
    const served = this.serving(standing) * params.rewardPerUnit;
    const clearsArrears = !this.otherUnits && origin.carriedEpochs === 0;
    const arrears = clearsArrears ? least(greatest(total - earned - served, 0n), served) : 0n;
    const carriedOver = this.rule !== TableRule.SCORES && standing.stays;
    const atStake = carriedOver ? this.weightOf(standing) * params.rewardPerUnit : 0n;
    const kept = least(((BLEND_STEPS - 1n) * (total - earned)) / BLEND_STEPS, atStake);
    return least(total - kept, served + arrears);
  }

  /** Where the next weights come from. */
  origin(): TableOrigin {
    const { params, origin } = this.books;
    if (this.rule === TableRule.SCORES) return create(TableOriginSchema, { params });
    const carriedEpochs = origin.carriedEpochs + 1;
    if (this.rule === TableRule.BLEND_SHARES) return create(TableOriginSchema, { carriedEpochs });
    return { ...origin, carriedEpochs };
  }

  private paceOf(score: bigint): bigint {
    return paceOf(score, this.books.params.workMs, this.workedMs);
  }

  private chooseRule(): TableRule {
    if (this.scores === 0n) return TableRule.STANDS;
    if (this.books.rules === 1 || this.backedWeight * 10n >= this.stayingWeight * BACKED_TENTHS)
      return TableRule.SCORES;
    return this.otherUnits ? TableRule.BLEND_SHARES : TableRule.BLEND;
  }

  // Rules 1 keep no origin, so their weights are always in other units and pay is always at once.
  private get paysAtOnce(): boolean {
    const { params, origin } = this.books;
    if (this.rule !== TableRule.SCORES) return this.otherUnits && origin.carriedEpochs === 0;
    return this.otherUnits || origin.params?.rewardPerUnit !== params.rewardPerUnit;
  }

  /** The units of work that a key's weight served in this epoch. */
  private serving({ weight, score }: Standing): bigint {
    if (this.rule === TableRule.STANDS && this.otherUnits) return score;
    const units = least((weight * this.workedMs) / this.books.params.workMs, MAX_UINT64);
    if (this.rule !== TableRule.BLEND_SHARES) return units;
    return (least(units * this.factor, MAX_UINT64) * this.scores) / this.worth;
  }
}
