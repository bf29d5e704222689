// A small, whole host. It claims up to --last-epoch, and then does its last duties and leaves.
import { join } from "node:path";
import { parseArgs } from "node:util";
import { create } from "@bufbuild/protobuf";
import { NodeService, RecordService, type GetModuleResponse } from "../verifier/gen/assay/v1/api_pb.js";
import { GoodbyeSchema } from "../verifier/gen/assay/v1/record_pb.js";
import { reason } from "../verifier/src/errors.js";
import { readNetwork } from "../verifier/src/export.js";
import { EMPTY, same } from "../verifier/src/frame.js";
import { goodbyeHash } from "../verifier/src/hashes.js";
import { MAX_SCORE, isModuleOf, namesModule } from "../verifier/src/puzzle.js";
import type { Attempt } from "./attempt.js";
import { Claimant } from "./claimant.js";
import { networkOption, parseCount, run } from "./cli.js";
import { Keepers } from "./keepers.js";
import { readKey } from "./key.js";
import { Validator } from "./validator.js";
import { Watcher } from "./watcher.js";

interface Settings {
  folder: string;
  maxScore: bigint;
  lastEpoch: bigint | number;
}

/** Starts the tasks of one attempt. One that fails does not stop the others. */
function begin(attempt: Attempt, { folder, maxScore, lastEpoch }: Settings): void {
  const { watcher, epoch, signal } = attempt;
  const start = (task: () => Promise<void>) =>
    void task().catch((error: unknown) => signal.aborted || console.error(`epoch ${epoch}: ${reason(error)}`));
  const loaded = fetchModule(attempt);
  start(async () => {
    await loaded;
    const claimant = new Claimant(attempt);
    if (epoch <= lastEpoch) await claimant.claim(maxScore);
    await claimant.open();
  });
  start(async () => {
    await loaded;
    const seal = await watcher.seal(signal);
    const { seat } = watcher.standing;
    if (!seat || seal.claims === 0 || watcher.epoch.inheritedVotes) return;
    const validator = new Validator(attempt, seal, seat, folder);
    start(() => validator.firstRound());
    start(() => validator.secondRound());
  });
  if (epoch > lastEpoch) start(() => sayGoodbye(attempt));
}

/** Adds to an attempt's settings the module that they name, if any. */
async function fetchModule({ keepers, params, signal }: Attempt): Promise<void> {
  if (!namesModule(params.puzzle)) return;
  const { puzzle } = params;
  const check = ({ module }: GetModuleResponse): void => {
    if (!isModuleOf(puzzle, module)) throw new Error("the module does not have the hash in its name");
  };
  const { module } = await keepers.call(RecordService.method.getModule, { puzzle }, { signal, check });
  params.module = module;
}

async function sayGoodbye({ keepers, key, epoch, signal }: Attempt): Promise<void> {
  const goodbye = create(GoodbyeSchema, { epoch, host: key.public });
  goodbye.signature = key.sign(goodbyeHash(keepers.networkId, goodbye));
  await keepers.call(NodeService.method.postGoodbye, { goodbye }, { signal });
  console.log(`epoch ${epoch}: said goodbye`);
}

await run(async () => {
  const { values } = parseArgs({
    options: {
      ...networkOption,
      dir: { type: "string", default: "assay-host" },
      "max-score": { type: "string" },
      "last-epoch": { type: "string" },
    },
  });
  const settings: Settings = {
    folder: values.dir,
    maxScore: values["max-score"] === undefined ? MAX_SCORE : parseCount("--max-score", values["max-score"]),
    lastEpoch: values["last-epoch"] === undefined ? Infinity : parseCount("--last-epoch", values["last-epoch"]),
  };
  const keepers = new Keepers(await readNetwork(values.network));
  const key = await readKey(join(values.dir, "host.key"));
  const watcher = new Watcher(keepers, key.public);

  let current = { challenge: EMPTY, tasks: new AbortController() };
  for (;;) {
    await watcher.poll();
    const { number: epoch, challenge, params } = watcher.epoch;
    const { weight, bond, staked, balance = 0n } = watcher.standing.account ?? {};
    if (epoch > settings.lastEpoch && !weight && !bond && !staked) {
      console.log(`left with a balance of ${balance}`);
      return;
    }
    if (same(challenge, current.challenge)) continue;
    current.tasks.abort();
    current = { challenge, tasks: new AbortController() };
    if (challenge.length === 0 || !params) continue;
    begin({ keepers, key, watcher, epoch, challenge, params, signal: current.tasks.signal }, settings);
  }
});
