// The next weight table, and how much of each key's reward it makes due.
import { create } from "@bufbuild/protobuf";
import { TableOriginSchema, TableRule, type TableOrigin } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { greatest, least } from "./frame.js";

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
  /** Whether all that a key has earned is due now, however little its weight serves. */
  readonly paysAtOnce: boolean;
  private readonly otherUnits: boolean;
  private readonly scores: bigint;
  private readonly factor: bigint;
  private readonly worth: bigint;

  constructor(
    private readonly books: Books,
    standings: readonly Standing[],
  ) {
    const { params, origin } = books;
    const staying = standings.filter(({ stays }) => stays);
    const sum = (part: (standing: Standing) => bigint) => staying.reduce((total, one) => total + part(one), 0n);
    const old = origin.params;
    this.otherUnits = old?.puzzle !== params.puzzle || old.cost !== params.cost || old.workMs !== params.workMs;
    this.scores = sum(({ score }) => score);
    this.stayingWeight = sum(({ weight }) => weight);
    this.backedWeight = sum(({ weight, score }) => (this.otherUnits && score > 0n ? weight : least(weight, score)));

    const scaledTotal = sum(({ weight }) => (weight > 0n ? MEAN_SCALED_WEIGHT : 0n));
    this.factor = this.stayingWeight === 0n ? 0n : (scaledTotal + this.stayingWeight - 1n) / this.stayingWeight;
    this.worth = greatest(this.backedWeight * this.factor, (this.stayingWeight * this.factor) / WORTH_PARTS);

    this.rule = this.chooseRule();
    this.paysAtOnce =
      this.rule === TableRule.SCORES
        ? this.otherUnits || old?.rewardPerUnit !== params.rewardPerUnit
        : this.otherUnits && origin.carriedEpochs === 0;
  }

  weightOf({ weight, score, stays }: Standing): bigint {
    if (this.rule === TableRule.STANDS) return stays || this.stayingWeight === 0n ? weight : 0n;
    if (!stays) return 0n;
    if (this.rule === TableRule.SCORES) return score;
    const [from, to] =
      this.rule === TableRule.BLEND ? [weight, score] : [weight * this.factor, (score * this.worth) / this.scores];
    const blended = ((BLEND_STEPS - 1n) * from + to) / BLEND_STEPS;
    return score > 0n ? greatest(blended, 1n) : blended;
  }

  /** The units of work that a key's weight served in this epoch. */
  serving({ weight, score }: Standing): bigint {
    if (this.rule === TableRule.BLEND_SHARES) return (weight * this.factor * this.scores) / this.worth;
    return this.rule === TableRule.STANDS && this.otherUnits ? score : weight;
  }

  /** Where the next weights come from, given by how much outages lengthened this work phase. */
  origin(overtimeMs: bigint): TableOrigin {
    const { params, origin } = this.books;
    if (this.rule === TableRule.SCORES) return create(TableOriginSchema, { params, overtimeMs });
    const carriedEpochs = origin.carriedEpochs + 1;
    if (this.rule === TableRule.BLEND_SHARES) return create(TableOriginSchema, { carriedEpochs });
    return { ...origin, carriedEpochs };
  }

  // Rules 1 keep no origin, so their weights are always in other units and pay is always at once.
  private chooseRule(): TableRule {
    const { params, origin, rules } = this.books;
    if (this.scores === 0n) return TableRule.STANDS;
    const measuredMs = params.workMs + (this.otherUnits ? 0n : origin.overtimeMs);
    const backed = this.backedWeight * 10n * measuredMs >= this.stayingWeight * BACKED_TENTHS * params.workMs;
    if (backed || rules === 1) return TableRule.SCORES;
    return this.otherUnits ? TableRule.BLEND_SHARES : TableRule.BLEND;
  }
}
