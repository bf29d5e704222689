// Follows the open epoch, and one key's standing in it.
import { EventEmitter, once } from "node:events";
import { create } from "@bufbuild/protobuf";
import { NodeService, StandingSchema, type WatchResponse } from "../verifier/gen/assay/v1/api_pb.js";
import { EpochSchema, Purpose, ShareSchema, type Seal } from "../verifier/gen/assay/v1/record_pb.js";
import { blsSignedBy } from "../verifier/src/bls.js";
import { same } from "../verifier/src/frame.js";
import { paramsHash, sealId, shareMessage, snapshotHash } from "../verifier/src/hashes.js";
import { namesModule } from "../verifier/src/puzzle.js";
import type { Keepers } from "./keepers.js";
import { MARKET_RULES, MODULE_RULES, RULES } from "./rules.js";

const SHORTEST_POLL_MS = 1_000;
const LONGEST_POLL_MS = 25_000;
/** A revision that stays lower for this long is of a restored record, and not of a keeper that lags. */
const RESTORED_MS = 30_000;

export class Watcher {
  epoch = create(EpochSchema);
  standing = create(StandingSchema);
  private recordMs = 0;
  private readAt = performance.now();
  private readonly events = new EventEmitter();

  constructor(
    private readonly keepers: Keepers,
    private readonly host: Uint8Array,
  ) {}

  /** Record time. The machine's date plays no part. */
  now(): number {
    return this.recordMs + performance.now() - this.readAt;
  }

  /** Waits for the next answer of poll. */
  async next(signal: AbortSignal): Promise<void> {
    await once(this.events, "answer", { signal });
    signal.throwIfAborted();
  }

  /** Waits until the epoch has its seal. */
  async seal(signal: AbortSignal): Promise<Seal> {
    while (!this.epoch.seal) await this.next(signal);
    return this.epoch.seal;
  }

  /** Makes one long poll, and takes in its answer. */
  async poll(): Promise<void> {
    const { keepers, host } = this;
    const waitMs = BigInt(this.pollMs());
    const { epoch, standing, now } = await keepers.call(
      NodeService.method.watch,
      { afterRevision: this.epoch.revision, waitMs, host, ...keepers.known, rules: MARKET_RULES },
      { waitMs, check: (answer) => this.check(answer) },
    );
    if (!epoch || !standing) return;
    if (epoch.revision < this.epoch.revision && now < this.recordMs + RESTORED_MS) return;
    this.epoch = epoch;
    this.standing = standing;
    this.recordMs = Number(now);
    this.readAt = performance.now();
    this.events.emit("answer");
  }

  /** A keeper that hangs is noticed only when a poll is over, so none lasts much past a time that matters. */
  private pollMs(): number {
    const { dueAt, sealAt, midpoint, deadline, params } = this.epoch;
    const left = [dueAt, sealAt, midpoint, deadline].map((time) => Number(time) - this.now()).filter((ms) => ms > 0);
    const quarterMs = Number(params?.workMs ?? 0) / 4;
    return Math.ceil(Math.max(Math.min(LONGEST_POLL_MS, quarterMs, ...left), SHORTEST_POLL_MS));
  }

  /** Checks under damaged settings would earn nothing, so the seal must cover all that they use. */
  private check({ epoch, roster, relays }: WatchResponse): void {
    this.keepers.learn({ roster, relays });
    if (!epoch?.params || epoch.rules !== RULES) throw new Error(`it does not follow rules ${RULES}`);
    if (namesModule(epoch.params.puzzle) && epoch.version < MODULE_RULES) {
      throw new Error(`a module needs rules ${MODULE_RULES}, which it does not follow yet`);
    }
    const { seal } = epoch;
    if (!seal) return;
    const { networkId, network } = this.keepers;
    const stateHash = snapshotHash(networkId, seal);
    const share = create(ShareSchema, { purpose: Purpose.SEED, epoch: epoch.number, attempt: seal.attempt, stateHash });
    const sound =
      same(seal.challenge, epoch.challenge) &&
      same(seal.paramsHash, paramsHash(epoch.params)) &&
      same(seal.id, sealId(networkId, seal)) &&
      blsSignedBy(network.groupKey, shareMessage(networkId, share), seal.seed);
    if (!sound) throw new Error("its seal does not verify");
  }
}
