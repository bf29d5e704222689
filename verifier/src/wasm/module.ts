// Runs units of a market's own benchmark with the platform's WebAssembly.
import { BadInput, reason } from "../errors.js";
import { rewrite } from "./rewrite.js";

const OUTPUT_BYTES = 16;

interface Exports {
  memory: WebAssembly.Memory;
  steps: WebAssembly.Global;
  unit(...args: (bigint | number)[]): number;
}

/** A unit that fails has zeros as its output, and no count of steps. */
export interface Result {
  output: Uint8Array;
  steps?: number;
}

const compiled = new WeakMap<Uint8Array, WebAssembly.Module>();

function compile(binary: Uint8Array): WebAssembly.Module {
  try {
    // The rewriting trusts that the module is valid, and that it imports nothing.
    const original = new WebAssembly.Module(Uint8Array.from(binary));
    if (WebAssembly.Module.imports(original).length > 0) throw new Error("it has imports");
    return new WebAssembly.Module(Uint8Array.from(rewrite(binary)));
  } catch (error) {
    throw new BadInput(`the module cannot be run: ${reason(error)}`);
  }
}

/** Runs one unit in a fresh instance. */
export function runUnit(binary: Uint8Array, job: Uint8Array, unit: number, cost: number): Result {
  const module = compiled.get(binary) ?? compile(binary);
  compiled.set(binary, module);
  const words = [0, 8, 16, 24].map((offset) => Buffer.from(job).readBigInt64LE(offset));
  const failed = { output: new Uint8Array(OUTPUT_BYTES) };
  try {
    const exports = new WebAssembly.Instance(module).exports as unknown as Exports;
    const address = exports.unit(...words, BigInt(unit), cost) >>> 0;
    const output = new Uint8Array(exports.memory.buffer).slice(address, address + OUTPUT_BYTES);
    return output.length === OUTPUT_BYTES ? { output, steps: Number(exports.steps.value) } : failed;
  } catch (error) {
    if (error instanceof WebAssembly.RuntimeError) return failed;
    // This machine's own stack or memory ran out, which says nothing about the unit.
    const advice = "if the stack is too small, run `ulimit -s 65536` and give node --stack-size=60000";
    throw new BadInput(`a unit of the module cannot be run here: ${reason(error)}; ${advice}`);
  }
}
