// What the example programs share: their arguments, and how they fail.
import { setImmediate } from "node:timers/promises";
import { reason } from "../verifier/src/errors.js";
import { onOutputError } from "../verifier/src/output.js";

export const networkOption = { network: { type: "string", default: "network.json" } } as const;

/** Runs a program. An error is printed as one line, and the exit code is then 1. */
export async function run(main: () => Promise<void>): Promise<never> {
  // This ends the program at once, or a write inside a retry would pass for a server's failure.
  onOutputError(fail);
  try {
    await main();
    await setImmediate(); // the error of a write comes a moment after it
    process.exit(0);
  } catch (error) {
    fail(error);
  }
}

function fail(error: unknown): never {
  console.error(reason(error));
  process.exit(1);
}

/** Reads a decimal number. BigInt alone would also take hex, a sign, and an empty string. */
export function parseCount(what: string, text: string): bigint {
  if (!/^\d{1,18}$/.test(text)) throw new Error(`${what} must be 1 to 18 decimal digits, not "${text}"`);
  return BigInt(text);
}
