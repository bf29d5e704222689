// The keepers' readiness for the next version of the rules, and the order that activates it.
import type * as pb from "../gen/assay/v1/record_pb.js";
import { threshold } from "./bls.js";
import type { Books } from "./books.js";

export class Activation {
  upgradeEpoch: bigint;
  private readonly ready: Set<bigint>;
  /** The entry of each keeper's last word that counted in this epoch. */
  private readonly countedIn = new Map<bigint, bigint>();

  constructor(private readonly books: Books) {
    this.upgradeEpoch = books.start.upgradeEpoch;
    this.ready = new Set(books.start.readyKeepers);
  }

  private get enoughAreReady(): boolean {
    const keepers = this.books.roster.keepers.length;
    const majority = threshold(keepers);
    return this.ready.size >= Math.max(majority, Math.min(keepers - 1, majority + 1));
  }

  hear({ keeper, version, seenIndex }: pb.Readiness): void {
    const { books } = this;
    const isReady = version > books.rules;
    if (!books.isKeeper(keeper) || isReady === this.ready.has(keeper)) return;
    if (seenIndex < (this.countedIn.get(keeper) ?? books.start.index)) return;
    this.countedIn.set(keeper, books.index);
    if (isReady) this.ready.add(keeper);
    else this.ready.delete(keeper);
  }

  forgetFormerKeepers(): void {
    for (const keeper of this.ready) if (!this.books.isKeeper(keeper)) this.ready.delete(keeper);
  }

  allows({ version }: pb.Upgrade): boolean {
    return version === this.books.rules || (version === this.books.rules + 1 && this.enoughAreReady);
  }

  order({ version, epoch }: pb.Upgrade): void {
    this.upgradeEpoch = version === this.books.rules ? 0n : epoch;
  }

  /** Its part of the next checkpoint. */
  close(): Pick<pb.Checkpoint, "version" | "upgradeEpoch" | "readyKeepers"> {
    const { upgradeEpoch, books } = this;
    const due = upgradeEpoch !== 0n && upgradeEpoch <= books.epoch + 1n;
    if (due && this.enoughAreReady) return { version: books.rules + 1, upgradeEpoch: 0n, readyKeepers: [] };
    return { version: books.rules, upgradeEpoch, readyKeepers: [...this.ready].sort((a, b) => Number(a - b)) };
  }
}
