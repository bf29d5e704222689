// The hashes that follow from a message's schema: its additions, or all its fields.
import type { DescField, DescMessage, Message } from "@bufbuild/protobuf";
import { isReflectList, isReflectMessage, reflect, type ReflectMessage } from "@bufbuild/protobuf/reflect";
import { H, type Field } from "./frame.js";

export const FIRST_ADDITION = 100;
const FIRST_UNHASHED = 1000;
export const FIELDS_A_VERSION = 10_000;

/** Messages of one type. An absent one still takes its place in the row. */
type Run = [DescMessage, readonly (Message | undefined)[]];

/** The protocol's `{more(...)}`. */
export function more(...runs: Run[]): Field[] {
  let place = 0;
  const fields = runs.flatMap(([schema, messages]) => {
    const additions = hashedFields(schema).filter(({ number }) => number >= FIRST_ADDITION);
    const first = place;
    place += messages.length;
    return messages.flatMap((message, i) =>
      message ? numbered(reflect(schema, message), additions).flatMap((field) => [first + i, ...field]) : [],
    );
  });
  return fields.length > 0 ? [H("more", fields)] : [];
}

/** The protocol's `whole(m)`. */
export function whole(schema: DescMessage, message: Message): Uint8Array {
  return H("message", numbered(reflect(schema, message), hashedFields(schema)).flat());
}

function hashedFields({ fields }: DescMessage): DescField[] {
  return fields.filter(({ number }) => number % FIELDS_A_VERSION < FIRST_UNHASHED).sort((a, b) => a.number - b.number);
}

function numbered(message: ReflectMessage, fields: DescField[]): Field[][] {
  return fields.filter((field) => message.isSet(field)).map((field) => [field.number, ...framed(message.get(field))]);
}

function framed(value: unknown): Field[] {
  if (isReflectList(value)) return [value.size, ...[...value].flatMap(framed)];
  if (isReflectMessage(value)) return [whole(value.desc, value.message)];
  return [typeof value === "boolean" ? Number(value) : (value as Field)];
}
