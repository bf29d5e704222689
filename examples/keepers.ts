// Calls a network's keepers with JSON over HTTPS, and moves on from one that fails.
import { randomInt } from "node:crypto";
import { once } from "node:events";
import type { IncomingMessage } from "node:http";
import { request } from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageInitShape, MessageShape } from "@bufbuild/protobuf";
import { Reason, type Keeper, type Network, type Roster, type Succession } from "../verifier/gen/assay/v1/record_pb.js";
import { signedBy } from "../verifier/src/ed25519.js";
import { reason } from "../verifier/src/errors.js";
import { at } from "../verifier/src/frame.js";
import { networkId, orderedRosterHash } from "../verifier/src/hashes.js";
import { checkSuccessions, keepsSuccessions, operatorKey } from "../verifier/src/keys.js";
import { Refused, refusedBy, type WireError } from "./refusal.js";

/** The version of the rules that these programs follow. */
export const RULES = 3;
/** What a host tells the keepers if it gives a module's outputs as the specification does. */
export const MODULE_RULES = 4;
/** How long a keeper has to answer, on top of any time that the request lets it wait. */
const ANSWER_MS = 5_000;
const FIRST_PAUSE_MS = 40;
const LONGEST_PAUSE_MS = 400;

export interface CallOptions<Answer> {
  /** Ends the call. Without it, the call is tried until it is answered or refused for good. */
  signal?: AbortSignal;
  /** The request's `wait_ms`. */
  waitMs?: bigint;
  /** Throws if an answer cannot be trusted. Another keeper is then asked. */
  check?: (answer: Answer) => void;
}

export class Keepers {
  readonly networkId: Uint8Array;
  generation: bigint;
  members: readonly Keeper[];
  /** The replacements of the operator's key. */
  successions: readonly Succession[];
  /** The keeper in use, modulo their number. Clients start at random, so that they spread out. */
  private turn: number;

  constructor(readonly network: Network) {
    this.networkId = networkId(network);
    this.generation = network.generation || 1n;
    this.members = network.keepers;
    this.successions = network.successions;
    this.turn = randomInt(this.members.length);
  }

  /** Follows a later roster, if the operator has signed it. */
  learn(roster: Roster | undefined): void {
    if (!roster || !this.isLater(roster) || !this.isSigned(roster)) return;
    this.successions = roster.successions;
    this.generation = roster.generation;
    // A keeper never moves, and the address that the network file gives it may be a proxy's.
    this.members = roster.keepers.map((keeper) => this.members.find(({ id }) => id === keeper.id) ?? keeper);
  }

  /** What a later key of the operator's signs outranks all that an earlier one signed. */
  private isLater(roster: Roster): boolean {
    if (!keepsSuccessions(roster, this.successions)) return false;
    return roster.successions.length > this.successions.length || roster.generation > this.generation;
  }

  /** Whether the roster's successions lead from the operator's first key to the one that signed it. */
  private isSigned(roster: Roster): boolean {
    try {
      checkSuccessions(this, roster);
    } catch {
      return false;
    }
    const key = operatorKey(this.network, roster);
    return signedBy(RULES, key, orderedRosterHash(this.networkId, roster), roster.signature);
  }

  /** Makes a call that has one answer. A final refusal is thrown as Refused. */
  call<In extends DescMessage, Out extends DescMessage>(
    method: DescMethod & { input: In; output: Out },
    fields: MessageInitShape<In>,
    { signal, waitMs = 0n, check }: CallOptions<MessageShape<Out>> = {},
  ): Promise<MessageShape<Out>> {
    const body = toJsonString<In>(method.input, create<In>(method.input, fields));
    return this.failOver(signal, async (keeper) => {
      const response = await this.post(keeper, method, "application/json", body, Number(waitMs) + ANSWER_MS, signal);
      const json = await text(response);
      if (response.statusCode !== 200) throw refusedBy(JSON.parse(json) as WireError);
      const answer = fromJsonString<Out>(method.output, json, { ignoreUnknownFields: true });
      check?.(answer);
      return answer;
    });
  }

  /** Runs attempt with one keeper after another, until it returns or is refused for good. */
  async failOver<T>(signal: AbortSignal | undefined, attempt: (keeper: Keeper) => Promise<T>): Promise<T> {
    for (let pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      const turn = this.turn;
      const keeper = at(this.members, turn % this.members.length);
      let waitMs = pauseMs;
      try {
        return await attempt(keeper);
      } catch (error) {
        signal?.throwIfAborted();
        const refusal = error instanceof Refused ? error.refusal : undefined;
        if (refusal && refusal.reason !== Reason.UNAVAILABLE && refusal.reason !== Reason.OVERLOADED) throw error;
        waitMs += Number(refusal?.retryAfterMs ?? 0);
        // Several calls may fail on one keeper, and must together move on by only one.
        if (this.turn === turn) this.turn++;
        console.error(`keeper ${keeper.id}: ${reason(error)}`);
      }
      await sleep(waitMs + randomInt(waitMs), undefined, { signal });
    }
  }

  /** Sends one request. It fails once the keeper has been silent for silenceMs. */
  async post(
    keeper: Keeper,
    method: DescMethod,
    contentType: string,
    body: string | Uint8Array,
    silenceMs: number,
    signal?: AbortSignal,
  ): Promise<IncomingMessage> {
    const sent = request(`https://${keeper.address}/${method.parent.typeName}/${method.name}`, {
      method: "POST",
      headers: { "Content-Type": contentType },
      ca: this.network.caPem,
      servername: `keeper-${keeper.id}`,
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
