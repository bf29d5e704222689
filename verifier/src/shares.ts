// Gathers keepers' shares until they make the challenge or the seed.
import type { Share } from "../gen/assay/v1/record_pb.js";
import { blsSignedBy, combine, isBlsSignature, keeperKey, threshold } from "./bls.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";
import { hex } from "./frame.js";
import { shareMessage } from "./hashes.js";

export class Shares {
  private readonly partials = new Map<bigint, Uint8Array>();
  /** The keepers that have signed each unexpected message, by that message in hex. */
  private readonly dissent = new Map<string, Set<bigint>>();

  constructor(private readonly books: Books) {}

  /** Takes a share of the message that is expected, and returns the group's signature once there is one. */
  add(share: Share): Uint8Array | undefined {
    const { books, partials } = this;
    const { commits, keepers } = books.roster;
    if (!this.isOfRoster(share) || partials.has(share.keeper)) return undefined;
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

  /** Takes a share of a state that the log has not reached. A majority of those shows that the log is not theirs. */
  addDissent(share: Share): void {
    if (!this.isOfRoster(share)) return;
    const message = hex(shareMessage(this.books.networkId, share));
    const keepers = (this.dissent.get(message) ?? new Set()).add(share.keeper);
    this.dissent.set(message, keepers);
    demand(
      keepers.size < threshold(this.books.roster.keepers.length),
      `a majority of keepers attest state ${hex(share.stateHash)}, which the log has not reached`,
    );
  }

  clear(): void {
    this.partials.clear();
    this.dissent.clear();
  }

  private isOfRoster({ generation, keeper }: Share): boolean {
    return generation === this.books.roster.generation && this.books.isKeeper(keeper);
  }

  /** Combines a majority's worth of the well-formed partials, lowest IDs first, if that makes the group's signature. */
  private signatureOf(partials: ReadonlyMap<bigint, Uint8Array>, message: Uint8Array): Uint8Array | undefined {
    const { roster, network } = this.books;
    const needed = threshold(roster.keepers.length);
    const wellFormed = [...partials].filter(([, partial]) => isBlsSignature(partial)).sort(([a], [b]) => Number(a - b));
    if (wellFormed.length < needed) return undefined;
    const signature = combine(new Map(wellFormed.slice(0, needed)));
    return blsSignedBy(network.groupKey, message, signature) ? signature : undefined;
  }
}
