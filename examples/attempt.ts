// What a host's tasks share while one challenge stands.
import type { Params } from "../verifier/gen/assay/v1/record_pb.js";
import type { Keepers } from "./keepers.js";
import type { Key } from "./key.js";
import type { Watcher } from "./watcher.js";

/** One attempt at one epoch. */
export interface Attempt {
  keepers: Keepers;
  key: Key;
  watcher: Watcher;
  epoch: bigint;
  challenge: Uint8Array;
  /** The settings, and the module that they name if the puzzle is not built in. */
  params: Params & { module?: Uint8Array };
  /** Aborted once the challenge is no longer the record's. */
  signal: AbortSignal;
}
