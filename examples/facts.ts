// Prints facts as JSON Lines, read from the raw frames of a Connect stream.
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { RecordService, StreamFactsResponseSchema, type GetStatusResponse } from "../verifier/gen/assay/v1/api_pb.js";
import { FactSchema, Outcome } from "../verifier/gen/assay/v1/record_pb.js";
import { readNetwork } from "../verifier/src/export.js";
import { u32 } from "../verifier/src/frame.js";
import { networkOption, parseCount, run } from "./cli.js";
import { Keepers } from "./keepers.js";
import { refusedBy, type WireError } from "./refusal.js";

const HEADER_BYTES = 5;
const MESSAGE = 0x00;
const END_OF_STREAM = 0x02;
/** A stream sends nothing between facts, so only a new one shows that its keeper is still there. */
const SILENCE_MS = 60_000;
const ROSTER_EVERY_MS = 1_000;

function frame(json: object): Buffer {
  const payload = Buffer.from(JSON.stringify(json));
  return Buffer.concat([Uint8Array.of(MESSAGE), u32(payload.length), payload]);
}

/** Cuts a body into frames. Its chunks may end anywhere. */
async function* framesOf(body: AsyncIterable<Buffer>): AsyncGenerator<{ flags: number; json: string }> {
  let unread = Buffer.alloc(0);
  for await (const chunk of body) {
    unread = Buffer.concat([unread, chunk]);
    while (unread.length >= HEADER_BYTES) {
      const end = HEADER_BYTES + unread.readUInt32BE(1);
      if (unread.length < end) break;
      yield { flags: unread.readUInt8(0), json: unread.toString("utf8", HEADER_BYTES, end) };
      unread = unread.subarray(end);
    }
  }
}

/** A stream does not say when keepers are replaced, so the roster is asked for beside it. */
async function followRoster(keepers: Keepers, signal: AbortSignal): Promise<never> {
  for (;;) {
    const check = ({ roster, ready }: GetStatusResponse): void => {
      keepers.learn(roster);
      if (!ready) throw new Error("it is not ready, so another may have a later roster");
    };
    await keepers.call(RecordService.method.getStatus, {}, { signal, check });
    await sleep(ROSTER_EVERY_MS, undefined, { signal });
  }
}

await run(async () => {
  const { values } = parseArgs({
    options: { ...networkOption, cursor: { type: "string", default: "0" }, "last-epoch": { type: "string" } },
  });
  let cursor = parseCount("--cursor", values.cursor);
  const lastEpoch = values["last-epoch"] === undefined ? Infinity : parseCount("--last-epoch", values["last-epoch"]);
  const keepers = new Keepers(await readNetwork(values.network));

  const printing = keepers.failOver(undefined, async (keeper) => {
    const method = RecordService.method.streamFacts;
    const request = frame({ cursor: String(cursor) });
    const response = await keepers.post(keeper, method, "application/connect+json", request, SILENCE_MS);
    for await (const { flags, json } of framesOf(response)) {
      if (flags & END_OF_STREAM) throw refusedBy((JSON.parse(json) as { error?: WireError }).error ?? {});
      for (const fact of fromJsonString(StreamFactsResponseSchema, json, { ignoreUnknownFields: true }).facts) {
        const flushed = process.stdout.write(`${toJsonString(FactSchema, fact)}\n`);
        if (!flushed) await once(process.stdout, "drain");
        cursor = fact.seq + 1n;
        if (fact.outcome === Outcome.SETTLED && fact.epoch >= lastEpoch) return;
      }
    }
    throw new Error("the stream broke off");
  });
  const stop = new AbortController();
  await Promise.race([printing, followRoster(keepers, stop.signal)]).finally(() => stop.abort());
});
