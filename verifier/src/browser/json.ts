// Reads the few messages of a weight's proof from protobuf's JSON. Loading the schema would take longer than the proof.
import type { Message } from "@bufbuild/protobuf";
import type { SignedWeights, WeightProof, WeightRow } from "../../gen/assay/v1/proof_pb.js";
import type { ClassWeight, WeightsHead } from "../../gen/assay/v1/record_pb.js";
import { demand } from "../errors.js";

/** It is given `undefined` for an absent field. */
type Reader<T> = (json: unknown, name: string) => T;
type Readers<M> = { [Field in Exclude<keyof M, "$typeName" | "$unknown">]: Reader<M[Field]> };

const text: Reader<string> = (json = "", name) => {
  demand(typeof json === "string" && !/\p{Surrogate}/u.test(json), `${name} is no text`);
  return json;
};

const flag: Reader<boolean> = (json = false, name) => {
  demand(typeof json === "boolean", `${name} is neither true nor false`);
  return json;
};

/** No field of a proof is ever negative. */
const integer =
  (bits: bigint): Reader<bigint> =>
  (json = 0, name) => {
    const digits = Number.isSafeInteger(json) ? String(json) : json;
    demand(typeof digits === "string" && /^\d{1,20}$/.test(digits), `${name} is no whole number`);
    demand(BigInt(digits) < 1n << bits, `${name} is too large`);
    return BigInt(digits);
  };
const [uint64, int64] = [integer(64n), integer(63n)];
const uint32: Reader<number> = (json, name) => Number(integer(32n)(json, name));

const bytes: Reader<Uint8Array> = (json, name) => {
  const base64 = text(json, name).replaceAll("-", "+").replaceAll("_", "/");
  const digits = base64.replace(/={1,2}$/, "");
  demand(/^[A-Za-z0-9+/]*$/.test(digits) && digits.length % 4 !== 1, `${name} is no base64`);
  return Uint8Array.from(atob(digits), (char) => char.charCodeAt(0));
};

const optional =
  <T>(read: Reader<T>): Reader<T | undefined> =>
  (json, name) =>
    json === undefined ? undefined : read(json, name);

const listOf =
  <T>(read: Reader<T>): Reader<T[]> =>
  (json = [], name) => {
    demand(Array.isArray(json), `${name} is no list`);
    return json.map((item) => read(item, name));
  };

/** An empty list stands for an absent one. */
const none: Reader<void> = (json, name) =>
  demand(
    json === undefined || json === "" || (Array.isArray(json) && json.length === 0),
    `${name} is no part of one key's weight`,
  );

const snakeCase = (name: string) => name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);

function fieldsOf<M>(readers: Readers<M>, mayHaveOthers = false): Reader<M> {
  return (json, name) => {
    demand(typeof json === "object" && json && !Array.isArray(json), `${name} is no object`);
    const unread = new Map(Object.entries(json));
    const fields = Object.entries<Reader<unknown>>(readers).map(([field, read]) => {
      const key = unread.has(field) ? field : snakeCase(field);
      const value: unknown = unread.get(key) ?? undefined;
      unread.delete(key);
      return [field, read(value, `${name}.${key}`)];
    });
    demand(mayHaveOthers || unread.size === 0, `${name} has the unknown field ${[...unread.keys()][0]}`);
    return Object.fromEntries(fields) as M;
  };
}

const message = <M extends Message>(readers: Readers<M>) => optional(fieldsOf<M>(readers));

const classWeight = fieldsOf<ClassWeight>({
  ...{ name: text, totalWeight: uint64 },
  ...{ puzzle: text, cost: uint32, workMs: int64, trial: flag },
});

const head = message<WeightsHead>({
  ...{ epoch: uint64, stamp: int64, rows: uint64, root: bytes },
  ...{ classes: listOf(classWeight), tableHash: bytes, shadow: flag },
});

const weight = message<WeightProof>({
  table: message<SignedWeights>({ head, signature: bytes, classesBefore: bytes, classesAfter: bytes }),
  key: bytes,
  row: message<WeightRow>({
    key: bytes,
    name: text,
    owner: bytes,
    signer: bytes,
    class: text,
    pace: uint64,
    weight: uint64,
  }),
  nextKey: bytes,
  index: uint64,
  path: bytes,
});

type Unproven = Record<"inclusions" | "head" | "statement" | "weightPages", void>;

/** It refuses a proof that also has facts, lines or a table, since those would go unchecked. */
export const readProof = fieldsOf<{ version: number; weight: WeightProof | undefined } & Unproven>({
  ...{ version: uint32, weight },
  ...{ inclusions: none, head: none, statement: none, weightPages: none },
});

/** The fields that make a network's ID. */
export const readNetwork = fieldsOf<{ name: string } & Record<"groupKey" | "operatorKey" | "genesisHash", Uint8Array>>(
  { name: text, groupKey: bytes, operatorKey: bytes, genesisHash: bytes },
  true,
);
