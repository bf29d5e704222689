// Gathers keepers' shares until they make the challenge or the seed.
import type { Share } from "../gen/assay/v1/record_pb.js";
import { blsSignedBy, combine, keeperKey, threshold } from "./bls.js";
import type { Books } from "./books.js";
import { shareMessage } from "./hashes.js";

export class Shares {
  private readonly partials = new Map<bigint, Uint8Array>();

  constructor(private readonly books: Books) {}

  /** Takes a share of the message that is expected, and returns the group's signature once there is one. */
  add(share: Share): Uint8Array | undefined {
    const { books, partials } = this;
    const { generation, commits, keepers } = books.roster;
    if (share.generation !== generation || !books.isKeeper(share.keeper) || partials.has(share.keeper))
      return undefined;
    partials.set(share.keeper, share.partial);
    if (partials.size < threshold(keepers.length)) return undefined;

    const message = shareMessage(books.networkId, share);
    const signature = this.signatureOf(partials, message);
    if (signature) return signature;
    const sound = new Map(partials);
    for (const [keeper, partial] of partials) {
      if (blsSignedBy(keeperKey(commits, keeper), message, partial)) continue;
      sound.delete(keeper);
      if (books.rules > 1) partials.delete(keeper);
    }
    return this.signatureOf(sound, message);
  }

  clear(): void {
    this.partials.clear();
  }

  /** What a majority's worth of the partials, those of the lowest IDs, combine to, if it is the group's signature. */
  private signatureOf(partials: ReadonlyMap<bigint, Uint8Array>, message: Uint8Array): Uint8Array | undefined {
    const needed = threshold(this.books.roster.keepers.length);
    if (partials.size < needed) return undefined;
    const byKeeper = [...partials].sort(([a], [b]) => Number(a - b));
    const signature = combine(new Map(byKeeper.slice(0, needed)));
    return signature && blsSignedBy(this.books.network.groupKey, message, signature) ? signature : undefined;
  }
}
