// The draws that end the wait of an epoch that begins by surprise.
import type * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { H, below, greatest, same } from "./frame.js";
import { periodOf } from "./timetable.js";

const DRAWS_PER_WORK_PHASE = 4n;

export class Surprise {
  draw = 0;
  drawAt = 0n;

  constructor(private readonly books: Books) {}

  private get gapMs(): bigint {
    return this.books.params.workMs / DRAWS_PER_WORK_PHASE;
  }

  /** Starts a draw, unless one is under way. */
  start(): void {
    if (this.books.now === 0n || this.drawAt !== 0n) return;
    this.draw++;
    this.drawAt = this.books.now + this.gapMs;
  }

  expects({ attempt, stateHash }: pb.Share): boolean {
    return attempt === this.draw && this.books.now >= this.drawAt && same(stateHash, this.books.startHash);
  }

  /** Takes the group's signature of the draw, and returns whether it wins. */
  decide(signature: Uint8Array): boolean {
    const { params, timetable, start, now } = this.books;
    const period = periodOf(params);
    const meanMs =
      timetable.dueAt === 0n
        ? period - params.workMs - params.validationMs
        : greatest(timetable.dueAt - start.stamp, period / 4n);
    if (below(H("drawn", signature).readBigUInt64BE(), meanMs) >= this.gapMs) {
      this.draw++;
      this.drawAt = greatest(this.drawAt + this.gapMs, now);
      return false;
    }
    if (timetable.dueAt !== 0n) timetable.dueAt += BigInt(this.draw) * this.gapMs - meanMs;
    return true;
  }
}
