// What is known of one sealed claim: its committees' votes, and what covers its samples.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { at, same } from "./frame.js";
import { isIdle } from "./peak.js";
import { SAMPLES, shortOutput } from "./puzzle.js";
import type { Round, Vote } from "./round.js";
import { ALL_SAMPLES, encodeSamples, type Samples } from "./samples.js";
import { SealedClaim, VALID } from "./sealed.js";

/** The other bytes of a vote in a claim's record. */
export const INVALID = 254;
export const UNMARKED = 253;

/** The slots of one round, and their votes. */
export class Committee {
  /** Only under rules 4: whether each slot's first late vote was valid. */
  readonly delayed = new Map<number, boolean>();
  /** The late-valid slots, and whether each is held. */
  readonly lateValid = new Map<number, boolean>();
  readonly votes: Uint8Array;
  valid = 0;
  invalid = 0;
  /** For each sample, how many valid slots check it. */
  private readonly support = new Uint8Array(SAMPLES);

  constructor(
    readonly round: Round,
    /** The row of the weight table that holds each slot. */
    readonly rows: Int32Array,
    readonly listed: Samples,
    /** These are as its class has them. */
    readonly spot: Samples,
    readonly idleSlots = 0,
  ) {
    this.votes = new Uint8Array(rows.length);
  }

  get silent(): number {
    return this.rows.length - this.valid - this.invalid;
  }

  checks(slot: number): Samples {
    return this.round.checks(slot, this.listed);
  }

  covers(sample: number): boolean {
    return !this.spot.includes(sample) && at(this.support, sample) >= this.round.need;
  }

  /** Marks a vote, which was made with the given key, against the opened outputs. */
  mark(vote: Vote, key: Uint8Array, opened: Uint8Array): void {
    const { slot } = vote;
    if (!this.isValid(vote, key, opened)) {
      this.votes[slot] = INVALID;
      this.invalid++;
      return;
    }
    this.votes[slot] = VALID;
    this.valid++;
    if (isIdle(at(this.round.positions, slot), this.idleSlots)) return;
    for (const sample of this.checks(slot)) this.support[sample] = at(this.support, sample) + 1;
  }

  isValid({ claim, slot, tag }: Vote, key: Uint8Array, opened: Uint8Array): boolean {
    const outputs = this.checks(slot).map((sample) => shortOutput(opened, sample));
    return same(tag, this.round.tag(key, claim, slot, outputs));
  }
}

/** A sealed claim on its way to an outcome. */
export class Trial extends SealedClaim {
  openedInTime = false;
  /** Whether it was opened in time, in a class that is not small. Only then is `first` its first committee. */
  hasFirstCommittee = false;
  second?: Committee;
  calledAt = 0n;
  /** The index of the entry that called it. */
  calledIn = 0n;
  /** The votes that came before the opening, each with its validator's key for tags. */
  readonly early: [Vote, Uint8Array][] = [];
  readonly coveredByKeepers = new Set<number>();
  /** The samples that one keeper has found right outside its stripe, each with that keeper. */
  readonly awaitingSecondWord = new Map<number, bigint>();
  /** For each disputed sample, each keeper's word on whether it is wrong, earliest first. */
  readonly disputes = new Map<number, Map<bigint, boolean>>();
  /** The samples whose dispute has ended as right. */
  readonly ruledRight = new Set<number>();
  wrongSample?: number;
  /** Whether keepers have said that they cannot decide it. */
  givenUp = false;
  /** Whether its opening has a sample on which the module failed. It is then spoilt, and never accepted. */
  hasFailedSample = false;
  spoilt = false;
  accepted = false;
  acceptance?: pb.Fact;
  /** What rules 2 had recorded of its votes, if it was upgraded from them. */
  inherited?: Pick<pb.ClaimRecord, "secondVotes" | "briefHash">;

  constructor(
    index: number,
    claim: pb.Claim,
    /** Those of its class. */
    readonly params: pb.Params,
    readonly first: Committee,
  ) {
    super(index, claim);
  }

  /** Whether its committees' slots can be owed. */
  get isOwed(): boolean {
    return !this.isFalse && !this.spoilt && !this.givenUp;
  }

  get uncovered(): Samples {
    return ALL_SAMPLES.filter((sample) => {
      const vouched = this.coveredByKeepers.has(sample) || this.first.covers(sample) || this.second?.covers(sample);
      return !vouched || this.disputes.has(sample);
    });
  }

  override record(params: pb.Params): pb.ClaimRecord {
    const { first, second, opened, wrongSample: sample } = this;
    const record = { ...super.record(params), ...this.inherited, calledAt: this.calledAt, acceptance: this.acceptance };
    if (this.hasFirstCommittee || this.early.length > 0) record.firstVotes = first.votes;
    if (second) {
      record.secondVotes = second.votes;
      record.listed = encodeSamples(second.listed);
    }
    const unseconded = [...this.awaitingSecondWord.keys()].filter(
      (s) => !this.coveredByKeepers.has(s) && !this.disputes.has(s),
    );
    if (unseconded.length > 0) record.unseconded = encodeSamples(unseconded);
    if (opened && sample !== undefined && !this.inherited) {
      const openedOutput = shortOutput(opened.outputs, sample);
      record.finding = create(pb.FindingSchema, { claim: this.index, sample, openedOutput });
    }
    return record;
  }
}
