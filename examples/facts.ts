// Prints facts as JSON Lines, read from the raw frames of a keeper's Connect stream, or asked of a relay.
import { once } from "node:events";
import { parseArgs } from "node:util";
import { fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { NodeService, RecordService, StreamFactsResponseSchema } from "../verifier/gen/assay/v1/api_pb.js";
import { FactSchema, Outcome, type Fact } from "../verifier/gen/assay/v1/record_pb.js";
import { readNetwork } from "../verifier/src/export.js";
import { u32 } from "../verifier/src/frame.js";
import { networkOption, parseCount, run } from "./cli.js";
import { Keepers, type Server } from "./keepers.js";
import { refusedBy, type WireError } from "./refusal.js";

const HEADER_BYTES = 5;
const MESSAGE = 0x00;
const END_OF_STREAM = 0x02;
/** A stream sends nothing between facts, so only a new one shows that its keeper is still there. */
const SILENCE_MS = 60_000;
/** How long a poll waits. A relay holds a question for facts for as long. */
const WAIT_MS = 5_000n;
const { streamFacts } = RecordService.method;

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

/** Reads a keeper's stream, until the network has relays. */
async function* streamed(keepers: Keepers, keeper: Server, cursor: bigint): AsyncGenerator<Fact> {
  const request = frame({ cursor: String(cursor) });
  const { untilRelays } = keepers;
  const response = await keepers.post(
    keeper,
    streamFacts,
    "application/connect+json",
    request,
    SILENCE_MS,
    untilRelays,
  );
  for await (const { flags, json } of framesOf(response)) {
    if (flags & END_OF_STREAM) throw refusedBy((JSON.parse(json) as { error?: WireError }).error ?? {});
    yield* fromJsonString(StreamFactsResponseSchema, json, { ignoreUnknownFields: true }).facts;
  }
}

/** A relay's stream is not signed, so it is asked for one signed batch after another. */
async function* asked(keepers: Keepers, relay: Server, cursor: bigint): AsyncGenerator<Fact> {
  for (;;) {
    const { facts } = await keepers.ask(relay, streamFacts, { cursor }, { waitMs: WAIT_MS });
    yield* facts;
    cursor += BigInt(facts.length);
  }
}

/** A stream does not say when keepers or relays change, so a poll is held open beside it. */
async function keepUp(keepers: Keepers, signal: AbortSignal): Promise<never> {
  for (let afterRevision = 0n; ;) {
    const request = { afterRevision, waitMs: WAIT_MS, ...keepers.known };
    const answer = await keepers.call(NodeService.method.watch, request, { signal, waitMs: WAIT_MS });
    keepers.learn(answer);
    afterRevision = answer.epoch?.revision ?? afterRevision;
  }
}

await run(async () => {
  const { values } = parseArgs({
    options: { ...networkOption, cursor: { type: "string", default: "0" }, "last-epoch": { type: "string" } },
  });
  let cursor = parseCount("--cursor", values.cursor);
  const lastEpoch = values["last-epoch"] === undefined ? Infinity : parseCount("--last-epoch", values["last-epoch"]);
  const keepers = new Keepers(await readNetwork(values.network));

  const printing = keepers.failOver(undefined, async (server) => {
    for await (const fact of (server.isRelay ? asked : streamed)(keepers, server, cursor)) {
      const flushed = process.stdout.write(`${toJsonString(FactSchema, fact)}\n`);
      if (!flushed) await once(process.stdout, "drain");
      cursor = fact.seq + 1n;
      if (fact.outcome === Outcome.SETTLED && fact.epoch >= lastEpoch) return;
    }
    throw new Error("the stream broke off");
  });
  const stop = new AbortController();
  await Promise.race([printing, keepUp(keepers, stop.signal)]).finally(() => stop.abort());
});
