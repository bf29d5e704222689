// Rewrites one function so that it counts its steps and its stack, and has only one NaN of each width.
import { at } from "../frame.js";
import { Cursor, leb, type Bytes } from "./binary.js";
import { Op, among, readInstruction, vector, type Instruction, type Ranges } from "./instructions.js";

const MAX_STACK = 524_288;
const FRAME_BASE = 64;
/** Bulk instructions cost a step for each 2^3 bytes. */
const BYTES_A_STEP_BITS = 3;

const [I32, I64, F32, F64, V128, NO_RESULT, MUTABLE] = [0x7f, 0x7e, 0x7d, 0x7c, 0x7b, 0x40, 1];
const simd = (number: number) => [0xfd, number];
const [V128_CONST, F32X4_EQ, F64X2_EQ, BITSELECT] = [simd(12), simd(65), simd(71), simd(82)];
const NAN32 = [0, 0, 0xc0, 0x7f];
const NAN64 = [0, 0, 0, 0, 0, 0, 0xf8, 0x7f];
const constant = (value: number) => [Op.i32Const, ...leb(value)];

/** The globals that the rewritten code needs, each with its type and first value. All but two are scratch. */
const GLOBALS = {
  steps: [I64, [Op.i64Const, 0]],
  callersStack: [I32, constant(0)],
  length: [I32, constant(0)],
  f32: [F32, [Op.f32Const, ...NAN32]],
  f64: [F64, [Op.f64Const, ...NAN64]],
  v128: [V128, [...V128_CONST, ...NAN64, ...NAN64]],
} as const;
type Global = keyof typeof GLOBALS;

/** Their entries in the global section. The first holds the steps so far. */
export const ADDED_GLOBALS = Object.values(GLOBALS).map(([type, value]) => [type, MUTABLE, ...value, Op.end]);

const vectors = (...ranges: [number, number?][]): Ranges => ranges.map(([a, b = a]) => [vector(a), vector(b)]);

/** The instructions that may make a NaN, and the code that compares and chooses values of their type. */
const NAN_MAKERS: { ops: Ranges; scratch: Global; nan: Bytes; choose: Bytes }[] = [
  { ops: [[0x8d, 0x97], [0xb6]], scratch: "f32", nan: [Op.f32Const, ...NAN32], choose: [Op.f32Eq, Op.select] },
  { ops: [[0x9b, 0xa5], [0xbb]], scratch: "f64", nan: [Op.f64Const, ...NAN64], choose: [Op.f64Eq, Op.select] },
  {
    ops: vectors([94], [103, 106], [227, 233]),
    scratch: "v128",
    nan: [...V128_CONST, ...NAN32, ...NAN32, ...NAN32, ...NAN32],
    choose: [...F32X4_EQ, ...BITSELECT],
  },
  {
    ops: vectors([95], [116, 117], [122], [148], [239, 245]),
    scratch: "v128",
    nan: [...V128_CONST, ...NAN64, ...NAN64],
    choose: [...F64X2_EQ, ...BITSELECT],
  },
];

const TRAP_IF_TRUE = [Op.if, NO_RESULT, Op.unreachable, Op.end];

/** Rewrites the functions of a module that has `firstGlobal` globals of its own. */
export class Meter {
  constructor(
    private readonly firstGlobal: number,
    private readonly mostSteps: number,
  ) {}

  rewrite(body: Uint8Array, params: number): number[] {
    const cursor = new Cursor(body);
    let variables = params;
    for (let groups = cursor.number(); groups > 0; groups--) {
      variables += cursor.number();
      cursor.byte();
    }
    const locals = cursor.since(0);
    const instructions: Instruction[] = [];
    while (!cursor.done) instructions.push(readInstruction(cursor));

    const { outside, loops } = countRegions(instructions);
    const frame = FRAME_BASE + variables + instructions.length;
    const checkStack = [...this.get("callersStack"), ...constant(frame), Op.i32Add, ...constant(MAX_STACK), Op.i32GtS];
    const code = instructions.flatMap((instruction) => this.replace(instruction, frame, loops.get(instruction)));
    return [...locals, ...checkStack, ...TRAP_IF_TRUE, ...this.charge(constant(outside + variables)), ...code];
  }

  private replace({ op, code }: Instruction, frame: number, loop?: Region): number[] {
    if (loop) return [...code, ...this.charge(constant(loop.steps))];
    if (op === Op.call || op === Op.callIndirect) {
      const change = (by: number) => this.update("callersStack", constant(frame), by);
      return [...change(Op.i32Add), ...code, ...change(Op.i32Sub)];
    }
    if (op === Op.memoryInit || op === Op.memoryCopy || op === Op.memoryFill) {
      const steps = [...this.get("length"), ...constant(BYTES_A_STEP_BITS), Op.i32ShrU];
      return [...this.set("length"), ...this.charge(steps), ...this.get("length"), ...code];
    }
    const maker = NAN_MAKERS.find(({ ops }) => among(op, ops));
    if (!maker) return [...code];
    // Only a NaN differs from itself.
    const result = this.get(maker.scratch);
    return [...code, ...this.set(maker.scratch), ...result, ...maker.nan, ...result, ...result, ...maker.choose];
  }

  private charge(steps: Bytes): number[] {
    const overdrawn = [...this.get("steps"), Op.i64Const, ...leb(this.mostSteps), Op.i64GtU];
    return [...this.update("steps", [...steps, Op.i64ExtendI32U], Op.i64Add), ...overdrawn, ...TRAP_IF_TRUE];
  }

  private update(global: Global, operand: Bytes, op: number): number[] {
    return [...this.get(global), ...operand, op, ...this.set(global)];
  }

  private get(global: Global): number[] {
    return [Op.globalGet, ...this.index(global)];
  }

  private set(global: Global): number[] {
    return [Op.globalSet, ...this.index(global)];
  }

  private index(global: Global): number[] {
    return leb(this.firstGlobal + Object.keys(GLOBALS).indexOf(global));
  }
}

interface Region {
  steps: number;
}

/** Counts each instruction for the innermost loop around it, or else as outside all loops. */
function countRegions(instructions: readonly Instruction[]): { outside: number; loops: Map<Instruction, Region> } {
  const whole = { steps: 0 };
  const loops = new Map<Instruction, Region>();
  const regionOfBlock = [whole];
  for (const instruction of instructions) {
    const region = at(regionOfBlock, regionOfBlock.length - 1);
    region.steps++;
    if (instruction.op === Op.end) regionOfBlock.pop();
    if (instruction.op === Op.block || instruction.op === Op.if) regionOfBlock.push(region);
    if (instruction.op !== Op.loop) continue;
    const loop = { steps: 0 };
    loops.set(instruction, loop);
    regionOfBlock.push(loop);
  }
  return { outside: whole.steps, loops };
}
