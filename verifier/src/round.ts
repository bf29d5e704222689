// One round of voting: what each slot checks, its tag, and how votes and briefs are encoded.
import { EMPTY, H, at, sha256, u32, u64 } from "./frame.js";
import { SAMPLES } from "./puzzle.js";
import { ALL_SAMPLES, SAMPLES_BYTES, decodeSamples, encodeSamples, type Samples } from "./samples.js";

export const VOTE_BYTES = 12;
const PLACE_BYTES = 4;
const KEY_BYTES = 15;
export const ZERO_TAG: Uint8Array = new Uint8Array(VOTE_BYTES - PLACE_BYTES);

/** Where a brief's parts start, after the claim's index. */
const BRIEF = { host: 4, score: 36, listed: 44 };

/** A committee's slots, the samples in a slot's window, and the valid slots that cover a sample. */
const FIRST = { slots: 128, width: 9, need: 7 };
const SECOND = { slots: 512, width: 16, need: 41 };

export interface Vote {
  claim: number;
  slot: number;
  tag: Uint8Array;
}

export interface Brief {
  claim: number;
  host: Uint8Array;
  score: bigint;
  /** All samples in round 1. */
  listed: Samples;
}

/** The place of each of a ballot's votes. */
export function placesIn(votes: Uint8Array): number[] {
  const bytes = Buffer.from(votes);
  return Array.from({ length: votes.length / VOTE_BYTES }, (_, i) => bytes.readUInt32BE(i * VOTE_BYTES));
}

export class Round {
  readonly slots: number;
  readonly need: number;
  /** By slot. */
  readonly positions: number[] = [];
  readonly windows: Samples[];

  constructor(
    private readonly sealId: Uint8Array,
    readonly number: number,
  ) {
    const { slots, width, need } = number === 1 ? FIRST : SECOND;
    this.slots = slots;
    this.need = need;
    const lots = Array.from({ length: slots }, (_, slot) => ({ slot, lot: H("position", number, slot, sealId) }));
    lots.sort((a, b) => Buffer.compare(a.lot, b.lot));
    lots.forEach(({ slot }, position) => (this.positions[slot] = position));
    this.windows = this.positions.map((position) => {
      const start = Math.floor((position * SAMPLES) / slots);
      return Array.from({ length: width }, (_, i) => (start + i) % SAMPLES).sort((a, b) => a - b);
    });
  }

  /** The samples that a slot checks. */
  checks(slot: number, listed: Samples): Samples {
    const window = at(this.windows, slot);
    return listed.length === SAMPLES ? window : window.filter((sample) => listed.includes(sample));
  }

  key(validator: Uint8Array): Uint8Array {
    return H("vote-key", this.sealId, this.number, validator).subarray(0, KEY_BYTES);
  }

  /** A slot's tag, from the short outputs of the samples that it checks. */
  tag(key: Uint8Array, claim: number, slot: number, outputs: Uint8Array[]): Uint8Array {
    const tag = sha256(key, this.place(claim, slot), ...outputs).subarray(0, ZERO_TAG.length);
    tag.writeUInt8(tag.readUInt8(tag.length - 1) | 1, tag.length - 1);
    return tag;
  }

  encodeVotes(votes: readonly Vote[]): Uint8Array {
    return Buffer.concat(votes.flatMap(({ claim, slot, tag }) => [this.place(claim, slot), tag]));
  }

  decodeVotes(votes: Uint8Array): Vote[] {
    return placesIn(votes).map((place, i) => ({
      claim: Math.floor(place / this.slots),
      slot: place % this.slots,
      tag: votes.subarray(i * VOTE_BYTES + PLACE_BYTES, (i + 1) * VOTE_BYTES),
    }));
  }

  encodeBrief({ claim, host, score, listed }: Brief): Uint8Array {
    return Buffer.concat([u32(claim), host, u64(score), this.number === 1 ? EMPTY : encodeSamples(listed)]);
  }

  decodeBriefs(briefs: Uint8Array): Brief[] {
    const size = BRIEF.listed + (this.number === 1 ? 0 : SAMPLES_BYTES);
    return Array.from({ length: briefs.length / size }, (_, i) => {
      const brief = Buffer.from(briefs.subarray(i * size, (i + 1) * size));
      return {
        claim: brief.readUInt32BE(0),
        host: brief.subarray(BRIEF.host, BRIEF.score),
        score: brief.readBigUInt64BE(BRIEF.score),
        listed: this.number === 1 ? ALL_SAMPLES : decodeSamples(brief.subarray(BRIEF.listed)),
      };
    });
  }

  private place(claim: number, slot: number): Uint8Array {
    return u32(claim * this.slots + slot);
  }
}
