// What is known of one sealed claim, and of one validator.
import { Outcome, type ClaimRecord, type Params } from "../../gen/assay/v1/record_pb.js";
import { quorum } from "../draw.js";
import { EMPTY } from "../frame.js";
import { SealedClaim, VALID } from "../sealed.js";

/** A row of the weight table, and what it did in the epoch. */
export class Validator {
  /** The claims that it accused, in order. */
  readonly accused: Trial[] = [];
  /** The claim on which it first became a false accuser. */
  falseOn?: number;

  constructor(readonly row: number) {}
}

/** The slots of one round, and their votes. */
export class Committee {
  readonly votes: Uint8Array;
  readonly quorum: number;
  valid = 0;
  invalid = 0;

  constructor(readonly rows: Int32Array) {
    this.votes = new Uint8Array(rows.length);
    this.quorum = quorum(rows.length);
  }

  get silent(): number {
    return this.rows.length - this.valid - this.invalid;
  }

  /** Fills all of a row's slots with its choice. */
  fill(row: number, choice: number): void {
    for (let slot = this.rows.indexOf(row); slot >= 0; slot = this.rows.indexOf(row, slot + 1)) {
      this.votes[slot] = choice === 0 ? VALID : choice;
      if (choice === 0) this.valid++;
      else this.invalid++;
    }
  }
}

/** A disagreement over one sample. */
export class Dispute {
  readonly accusers: Validator[] = [];
  /** Whether the sample is wrong, by each keeper that has ruled, earliest first. */
  readonly words = new Map<bigint, boolean>();
  everWrong = false;
  ruledRight = false;
}

/** A sealed claim on its way to an outcome. */
export class Trial extends SealedClaim {
  readonly disputes = new Map<number, Dispute>();
  briefHash?: Uint8Array;
  first?: Committee;
  second?: Committee;
  escalatedAt?: bigint;
  /** Once it is escalated, when the keepers stop waiting for its second committee. */
  rerunAt?: bigint;
  cleanSpot = false;
  cleanAll = false;

  committee(round: number): Committee | undefined {
    return round === 1 ? this.first : this.second;
  }

  dispute(sample: number): Dispute {
    const dispute = this.disputes.get(sample) ?? new Dispute();
    this.disputes.set(sample, dispute);
    return dispute;
  }

  waits(dispute: Dispute): boolean {
    if (this.isFalse || dispute.ruledRight) return false;
    return dispute.everWrong || dispute.accusers.some((accuser) => accuser.falseOn === undefined);
  }

  get waiting(): Dispute[] {
    return [...this.disputes.values()].filter((dispute) => this.waits(dispute));
  }

  get cleared(): boolean {
    return this.cleanSpot && !this.isFalse && this.waiting.length === 0;
  }

  get accepted(): boolean {
    return this.verdict?.outcome === Outcome.PASSED || this.resolution?.outcome === Outcome.UPHELD;
  }

  override record(params: Params): ClaimRecord {
    return {
      ...super.record(params),
      calledAt: (this.second && this.escalatedAt) ?? 0n,
      firstVotes: this.first?.votes ?? EMPTY,
      secondVotes: this.second?.votes ?? EMPTY,
      briefHash: this.briefHash ?? EMPTY,
    };
  }
}
