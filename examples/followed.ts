// The latest roster and list of relays that the operator has signed. Keepers must have certified the roster.
import { create } from "@bufbuild/protobuf";
import { RosterSchema } from "../verifier/gen/assay/v1/record_pb.js";
import type { Keeper, Network, Relay, RelayList, Roster, Succession } from "../verifier/gen/assay/v1/record_pb.js";
import { blsSignedBy } from "../verifier/src/bls.js";
import { H, list } from "../verifier/src/frame.js";
import { inForceHash, networkId, orderedRosterHash } from "../verifier/src/hashes.js";
import { signedByAny } from "../verifier/src/joint.js";
import { checkSuccessions, keepsSuccessions, operatorKey } from "../verifier/src/keys.js";
import { LATEST_VERSION } from "../verifier/src/limits.js";

/** How many generations of the list of relays each key of the operator's has. */
const LISTS_A_KEY = 1_000_000n;

export class Followed {
  readonly networkId: Uint8Array;
  members: readonly Keeper[];
  relays: readonly Relay[];
  /** The last relays that were listed. While the list is empty, their addresses may be the only ones that answer. */
  lastRelays: readonly Relay[];
  /** The generations that a request names, so that the answer has any later roster or list. */
  readonly known: { knownGeneration: bigint; knownRelays: bigint };
  /** The replacements of the operator's key. */
  successions: readonly Succession[];
  /** Set while the roster is the network file's, which may have been written before it came into force. */
  private mayBeWaiting: boolean;
  private direct = new AbortController();

  constructor(readonly network: Network) {
    const { keepers, generation, successions, relays } = network;
    this.networkId = networkId(network);
    this.members = keepers;
    this.relays = relays?.relays ?? [];
    this.lastRelays = this.relays;
    this.known = { knownGeneration: generation || 1n, knownRelays: relays?.generation ?? 0n };
    this.successions = successions;
    this.mayBeWaiting = generation > 1n;
  }

  /** Aborted when relays are next listed. The keepers' ports may be closed by then. */
  get untilRelays(): AbortSignal {
    return this.direct.signal;
  }

  /** Follows what is later in an answer. What an earlier key has signed comes first, or it would be refused. */
  learn({ roster, relays }: { roster?: Roster; relays?: RelayList }): void {
    if (relays && roster && relays.successions.length < roster.successions.length) this.learnRelays(relays);
    if (roster) this.learnRoster(roster);
    if (relays) this.learnRelays(relays);
  }

  /** What a later key of the operator's signs outranks all that an earlier one signed. */
  private learnRoster(roster: Roster): void {
    const { generation, successions, inForce } = roster;
    const known = this.known.knownGeneration;
    if (!inForce || !keepsSuccessions(roster, this.successions)) return;
    const later = successions.length > this.successions.length || generation > known;
    if (!later && !(this.mayBeWaiting && known <= inForce.nextGeneration)) return;
    const first = generation === 1n && successions.length === 0;
    if (!first && !this.isSigned(roster, orderedRosterHash(this.networkId, roster))) return;
    if (!blsSignedBy(this.network.groupKey, inForceHash(this.networkId, roster), inForce.signature)) return;
    this.successions = successions;
    this.mayBeWaiting = false;
    this.known.knownGeneration = roster.generation;
    // A keeper never moves, and the address that the network file gives it may be a proxy's.
    this.members = roster.keepers.map((keeper) => this.members.find(({ id }) => id === keeper.id) ?? keeper);
  }

  private learnRelays(next: RelayList): void {
    const { generation, relays, successions } = next;
    if (generation <= this.known.knownRelays || generation / LISTS_A_KEY !== BigInt(successions.length)) return;
    const rows = list(relays, ({ id, address, tokenHash, tlsKeyHash }) => [id, address, tokenHash, tlsKeyHash]);
    if (!this.isSigned(next, H("relays", this.networkId, generation, rows))) return;
    this.known.knownRelays = generation;
    this.relays = relays;
    if (relays.length === 0) return;
    this.lastRelays = relays;
    this.direct.abort();
    this.direct = new AbortController();
  }

  /** Whether the successions go on from the known ones to the key that signed. */
  private isSigned({ successions, signature }: Roster | RelayList, hash: Uint8Array): boolean {
    const chain = create(RosterSchema, { successions });
    try {
      checkSuccessions(this, chain);
    } catch {
      return false;
    }
    const key = operatorKey(this.network, chain);
    return keepsSuccessions(chain, this.successions) && signedByAny(LATEST_VERSION, key, hash, signature);
  }
}
