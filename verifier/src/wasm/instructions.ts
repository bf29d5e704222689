// Splits a function's code into instructions.
import { BadInput } from "../errors.js";
import type { Cursor } from "./binary.js";

/** Opcodes. One with a prefix is the prefix times 256, plus its number. */
export const Op = {
  unreachable: 0x00,
  block: 0x02,
  loop: 0x03,
  if: 0x04,
  end: 0x0b,
  brTable: 0x0e,
  call: 0x10,
  callIndirect: 0x11,
  select: 0x1b,
  typedSelect: 0x1c,
  globalGet: 0x23,
  globalSet: 0x24,
  i32Const: 0x41,
  i64Const: 0x42,
  f32Const: 0x43,
  f64Const: 0x44,
  i32GtS: 0x4a,
  i64GtU: 0x56,
  f32Eq: 0x5b,
  f64Eq: 0x61,
  i32Add: 0x6a,
  i32Sub: 0x6b,
  i32ShrU: 0x76,
  i64Add: 0x7c,
  i64ExtendI32U: 0xad,
  memoryInit: 0xfc08,
  memoryCopy: 0xfc0a,
  memoryFill: 0xfc0b,
} as const;

const [MISC, VECTOR] = [0xfc, 0xfd];

export type Ranges = readonly (readonly [first: number, last?: number])[];

export function among(op: number, ranges: Ranges): boolean {
  return ranges.some(([first, last = first]) => first <= op && op <= last);
}

/** The opcode of a SIMD instruction. */
export const vector = (number: number) => VECTOR * 256 + number;

const ONE_NUMBER: Ranges = [[0x02, 0x04], [0x0c, 0x0d], [0x10], [0x20, 0x24], [0x3f, 0x42], [0xfc09], [0xfc0b]];
const TWO_NUMBERS: Ranges = [[0x11], [0x28, 0x3e], [0xfc08], [0xfc0a], [0xfd00, vector(11)], [vector(84), vector(93)]];
const A_LANE: Ranges = [
  [vector(21), vector(34)],
  [vector(84), vector(91)],
];
const CONSTANT_BYTES = new Map<number, number>([
  [Op.f32Const, 4],
  [Op.f64Const, 8],
  [vector(12), 16],
  [vector(13), 16],
]);
/** WebAssembly 2.0, without the instructions on tables and references. */
const ALLOWED: Ranges = [
  [0x00, 0x05],
  [0x0b, 0x11],
  [0x1a, 0x1c],
  [0x20, 0x24],
  [0x28, 0xc4],
  [0xfc00, 0xfc0b],
  [vector(0), vector(255)],
];

export interface Instruction {
  op: number;
  /** All its bytes. */
  code: Uint8Array;
}

export function readInstruction(cursor: Cursor): Instruction {
  const start = cursor.position;
  const first = cursor.byte();
  const op = first === MISC || first === VECTOR ? first * 256 + cursor.number() : first;
  if (!among(op, ALLOWED)) throw new BadInput(`the module has instruction 0x${op.toString(16)}, which is not allowed`);
  if (op === Op.brTable || op === Op.typedSelect) cursor.list(() => cursor.number());
  if (op === Op.brTable || among(op, ONE_NUMBER) || among(op, TWO_NUMBERS)) cursor.number();
  if (among(op, TWO_NUMBERS)) cursor.number();
  if (among(op, A_LANE)) cursor.byte();
  cursor.take(CONSTANT_BYTES.get(op) ?? 0);
  return { op, code: cursor.since(start) };
}
