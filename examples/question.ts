// Calls that pass through a relay, which is not trusted. docs/relays.md has the formats.
import { randomBytes } from "node:crypto";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DescMessage, DescMethod, MessageShape } from "@bufbuild/protobuf";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { WatchResponseSchema } from "../verifier/gen/assay/v1/api_pb.js";
import { EpochSchema, RefusalSchema, type Keeper } from "../verifier/gen/assay/v1/record_pb.js";
import { QuestionSchema, type AskResponse, type Question } from "../verifier/gen/assay/v1/relay_pb.js";
import { signedBy } from "../verifier/src/ed25519.js";
import { H, HASH_BYTES, sha256 } from "../verifier/src/frame.js";
import { Refused } from "./refusal.js";
import { RULES } from "./rules.js";

export type Method<In extends DescMessage, Out extends DescMessage> = DescMethod & { input: In; output: Out };

const NONCE_BYTES = 16;
const EXCHANGE_KEY_BYTES = 32;
const NODE = Uint8Array.of(1);
const hpke = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

export function pathOf(method: DescMethod): string {
  return `/${method.parent.typeName}/${method.name}`;
}

export function questionOf<In extends DescMessage>(
  method: Method<In, DescMessage>,
  request: MessageShape<In>,
): Question {
  const [procedure, nonce] = [pathOf(method), randomBytes(NONCE_BYTES)];
  return create(QuestionSchema, { procedure, nonce, request: toBinary<In>(method.input, request) });
}

/** Encrypts a question to one keeper, so that the relay cannot read an opening's outputs. */
export async function sealTo(keeper: Keeper, networkId: Uint8Array, question: Question): Promise<Question> {
  const copy = (bytes: Uint8Array) => new Uint8Array(bytes).buffer;
  const recipientPublicKey = await hpke.kem.importKey("raw", copy(keeper.identity.subarray(-EXCHANGE_KEY_BYTES)));
  const info = copy(H("sealed-request", networkId));
  const { enc, ct } = await hpke.seal({ recipientPublicKey, info }, copy(question.request));
  return { ...question, keeper: keeper.id, request: Buffer.concat([new Uint8Array(enc), new Uint8Array(ct)]) };
}

/** The answer in a reply, if one of the keepers has signed it for this question. A signed refusal is thrown as Refused. */
export function answerIn<Out extends DescMessage>(
  { networkId, members }: { networkId: Uint8Array; members: readonly Keeper[] },
  output: Out,
  { procedure, nonce, keeper, request }: Question,
  { answer, attestation, position, path }: AskResponse,
): MessageShape<Out> {
  const signer = members.find(({ id }) => id === attestation?.keeper && (keeper === 0n || id === keeper));
  if (!answer || !attestation || !signer) throw new Error("it has no keeper's answer");

  const asked = H("question", procedure, nonce, keeper, request);
  let root = H(answer.refused ? "refusal" : "response", asked, answer.content);
  for (let level = 0; level * HASH_BYTES < path.length; level++) {
    const sibling = path.subarray(level * HASH_BYTES, (level + 1) * HASH_BYTES);
    root = (position >>> level) & 1 ? sha256(NODE, sibling, root) : sha256(NODE, root, sibling);
  }
  const signed = H("attestation", networkId, signer.id, attestation.now, attestation.epoch, root);
  if (!signedBy(RULES, signer.key, signed, attestation.signature)) throw new Error("no keeper has signed its answer");

  if (answer.refused) throw new Refused(fromBinary(RefusalSchema, answer.content));
  const response = fromBinary(output, answer.content);
  if (output.typeName !== WatchResponseSchema.typeName) return response;
  return { ...response, epoch: fromBinary(EpochSchema, attestation.epoch), now: attestation.now };
}
