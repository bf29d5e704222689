// Calls a network's keepers with JSON over HTTPS, through its relays if it has any, and moves on from a server that fails.
import { randomInt } from "node:crypto";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { request } from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { NodeService, RecordService } from "../verifier/gen/assay/v1/api_pb.js";
import { Reason, type Keeper, type Order } from "../verifier/gen/assay/v1/record_pb.js";
import { RelayService, type Question } from "../verifier/gen/assay/v1/relay_pb.js";
import { reason } from "../verifier/src/errors.js";
import { at } from "../verifier/src/frame.js";
import { Followed } from "./followed.js";
import { answerIn, pathOf, questionOf, sealTo, type Method } from "./question.js";
import { ifRefused, Refused, refusedBy, type WireError } from "./refusal.js";

/** How long a server has to answer, on top of any time that the request lets it wait. */
const ANSWER_MS = 5_000;
const FIRST_PAUSE_MS = 40;
const LONGEST_PAUSE_MS = 400;
/** A client that no relay has served for the first of these seeks a later list, and again after the second. */
const SEEK_AFTER_MS = 10_000;
const SEEK_EVERY_MS = 30_000;

export interface Server {
  address: string;
  /** The name in its certificate. Without one, any server of the network will do. */
  name?: string;
  isRelay: boolean;
}

export interface CallOptions<Answer> {
  /** Ends the call. Without it, the call is tried until it is answered or refused for good. */
  signal?: AbortSignal;
  /** The request's `wait_ms`. */
  waitMs?: bigint;
  /** Throws if an answer cannot be trusted. Another server is then asked. */
  check?: (answer: Answer) => void;
}

function serverOf({ id, address }: Keeper): Server {
  return { address, name: `keeper-${id}`, isRelay: false };
}

export class Keepers extends Followed {
  /** The server in use, modulo their number. Clients start at random, so that they spread out. */
  private turn = randomInt(2 ** 32);
  /** When to seek a later list of relays, unless one serves before. */
  private seekAt: number | undefined;

  /** Makes a call that has one answer. A final refusal is thrown as Refused. */
  call<In extends DescMessage, Out extends DescMessage>(
    method: Method<In, Out>,
    fields: MessageInitShape<In>,
    options: CallOptions<MessageShape<Out>> = {},
  ): Promise<MessageShape<Out>> {
    // A module is too large for a question, and its name is its hash.
    const unsigned = pathOf(method) === pathOf(RecordService.method.getModule);
    return this.failOver(options.signal, async (server) => {
      const asks = server.isRelay && !unsigned;
      const answer = await (asks
        ? this.ask(server, method, fields, options)
        : this.send(server, method, fields, options));
      options.check?.(answer);
      return answer;
    });
  }

  /**
   * Has an order carried out, and returns once so many keepers name the same short rows. A refusal takes two, since one
   * keeper's word may be false. Only the first that is asked can tell whether the order is new, so `repeated` is a hint.
   */
  async confirm(order: Order, count: number, signal: AbortSignal): Promise<{ short: number[]; repeated: boolean }> {
    const { postOrder } = NodeService.method;
    const first = await this.call(postOrder, { order }, { signal }).catch(ifRefused);
    const done = new AbortController();
    const options = { signal: AbortSignal.any([signal, done.signal]) };
    const { members } = this;
    const heard: string[] = [];
    const answerIfAgreed = async (keeper: Keeper) => {
      const said = await this.failOver(options.signal, (server) =>
        server.isRelay
          ? this.ask(server, postOrder, { order }, options, [keeper])
          : this.send(serverOf(keeper), postOrder, { order }, options),
      ).catch(ifRefused);
      const [word, needed] =
        said instanceof Refused ? [`refusal ${said.refusal.reason}`, 2] : [`short ${said.short.join()}`, count];
      heard.push(word);
      if (heard.filter((other) => other === word).length < Math.min(needed, members.length)) throw new Error(word);
      return said;
    };
    const agreed = await Promise.any(members.map(answerIfAgreed))
      .catch(() => Promise.reject(new Error("too few keepers give the same answer: send the order again")))
      .finally(() => done.abort());
    if (!(agreed instanceof Refused))
      return { short: agreed.short, repeated: !(first instanceof Refused) && first.repeated };
    // The repeat of a refused order may only be told that it is void.
    if (first instanceof Refused && first.message !== agreed.message) agreed.message += `\nAt first: ${first.message}`;
    throw agreed;
  }

  /** Runs attempt with one server after another, until it returns or is refused for good. */
  async failOver<T>(signal: AbortSignal | undefined, attempt: (server: Server) => Promise<T>): Promise<T> {
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const turn = this.turn;
      const relays = this.relays.map(({ id, address }) => ({ address, name: `relay-${id}`, isRelay: true }));
      const servers = relays.length > 0 ? relays : this.members.map(serverOf);
      const server = at(servers, turn % servers.length);
      let waitMs = pauseMs;
      try {
        return await attempt(server);
      } catch (error) {
        signal?.throwIfAborted();
        const refusal = error instanceof Refused ? error.refusal : undefined;
        if (refusal && refusal.reason !== Reason.UNAVAILABLE && refusal.reason !== Reason.OVERLOADED) throw error;
        waitMs += Number(refusal?.retryAfterMs ?? 0);
        // Several calls may fail on one server, and must together move on by only one.
        if (this.turn === turn) this.turn++;
        if (this.lastRelays.length > 0 && !refusal) this.seekIfUnserved();
        console.error(`${server.name}: ${reason(error)}`);
      }
      await sleep(waitMs + randomInt(waitMs), undefined, { signal });
    }
  }

  /** Makes one call through a relay, and takes only an answer that a keeper has signed: one of those named, if any are. */
  async ask<In extends DescMessage, Out extends DescMessage>(
    relay: Server,
    method: Method<In, Out>,
    fields: MessageInitShape<In>,
    options: CallOptions<never>,
    named?: Keeper[],
  ): Promise<MessageShape<Out>> {
    const plain = questionOf<In>(method, create<In>(method.input, fields));
    const sealed = plain.procedure === pathOf(NodeService.method.postOpening);
    const members = named ?? this.members;
    const first = randomInt(members.length);
    for (const keeper of [...members.slice(first), ...members.slice(0, first)]) {
      const question = sealed ? await sealTo(keeper, this.networkId, plain) : plain;
      if (named) question.keeper = keeper.id;
      const reply = await this.putQuestion(relay, question, options);
      if (question.keeper && reply.keeperGone) continue;
      const answer = answerIn<Out>(this, method.output, question, reply);
      this.seekAt = undefined;
      return answer;
    }
    throw new Error("it reaches no keeper");
  }

  /** A relay adds any later roster or list to its reply, also if there is no question. */
  private async putQuestion(relay: Server, question: Question | undefined, { signal, waitMs }: CallOptions<never>) {
    const reply = await this.send(relay, RelayService.method.ask, { question, ...this.known }, { signal, waitMs });
    this.learn(reply);
    return reply;
  }

  /** Asks the keepers for the list, whose ports may be closed, and any new relay at an old one's address. */
  private seekIfUnserved(): void {
    this.seekAt ??= performance.now() + SEEK_AFTER_MS;
    if (performance.now() < this.seekAt) return;
    this.seekAt = performance.now() + SEEK_EVERY_MS;
    const { watch } = NodeService.method;
    void Promise.allSettled([
      ...this.members.map(async (keeper) => this.learn(await this.send(serverOf(keeper), watch, this.known, {}))),
      ...this.lastRelays.map(({ address }) => this.putQuestion({ address, isRelay: true }, undefined, {})),
    ]);
  }

  /** Makes one plain call. A relay's own refusal is not signed, so it is never final. */
  private async send<In extends DescMessage, Out extends DescMessage>(
    server: Server,
    method: Method<In, Out>,
    fields: MessageInitShape<In>,
    { signal, waitMs = 0n }: CallOptions<never>,
  ): Promise<MessageShape<Out>> {
    const body = toJsonString<In>(method.input, create<In>(method.input, fields));
    const response = await this.post(server, method, "application/json", body, Number(waitMs) + ANSWER_MS, signal);
    const json = await text(response);
    if (response.statusCode === 200) return fromJsonString<Out>(method.output, json, { ignoreUnknownFields: true });
    const refused = refusedBy(JSON.parse(json) as WireError);
    throw server.isRelay ? new Error(`it says ${JSON.stringify(refused.message)}`) : refused;
  }

  /** Sends one request. It fails once the server has been silent for silenceMs. */
  async post(
    server: Server,
    method: DescMethod,
    contentType: string,
    body: string | Uint8Array,
    silenceMs: number,
    signal?: AbortSignal,
  ): Promise<IncomingMessage> {
    const sent = request(`https://${server.address}${pathOf(method)}`, {
      method: "POST",
      headers: { "Content-Type": contentType },
      ca: this.network.caPem,
      ...(server.name ? { servername: server.name } : { checkServerIdentity: () => undefined, agent: false }),
      timeout: silenceMs,
      signal,
    });
    sent.on("timeout", () => sent.destroy(new Error(`it has been silent for ${silenceMs} ms`)));
    sent.end(body);
    const [response] = await once(sent, "response");
    // A failure from here on also breaks the response, whose reader reports it.
    sent.on("error", () => {});
    return response as IncomingMessage;
  }
}
