// What a host's tasks share while one challenge stands.
import { setTimeout as sleep } from "node:timers/promises";
import type { Params, Seal } from "../verifier/gen/assay/v1/record_pb.js";
import type { Keepers } from "./keepers.js";
import type { Key } from "./key.js";
import type { Watcher } from "./watcher.js";

/** Up to this many claims are opened at once. The rest take turns. */
const BURST = 16_384;
const OPENINGS_PER_MS = 5;
const PARTS_OF_WINDOW = 6;

/** One attempt at one epoch. */
export interface Attempt {
  keepers: Keepers;
  key: Key;
  watcher: Watcher;
  epoch: bigint;
  challenge: Uint8Array;
  params: Params;
  /** Aborted once the challenge is no longer the record's. */
  signal: AbortSignal;
}

/** Waits until it is the turn of the claim with an index to be opened. */
export async function awaitTurn({ watcher, params, signal }: Attempt, seal: Seal, index: number): Promise<void> {
  if (index <= BURST) return;
  const late = seal.claims - BURST;
  const spreadMs = Math.min(late / OPENINGS_PER_MS, Number(params.validationMs) / PARTS_OF_WINDOW);
  const turnAt = Number(watcher.epoch.seedAt) + (spreadMs * (index - BURST)) / late;
  await sleep(Math.max(turnAt - watcher.now(), 0), undefined, { signal });
}
