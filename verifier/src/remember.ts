// Keeps the results of costly checks. Every roster repeats its successions and commitments.
import { H, hex } from "./frame.js";

const MOST_RESULTS = 4096;

export function remembering<Args extends Uint8Array[], Result>(
  check: (...args: Args) => Result,
): (...args: Args) => Result {
  const results = new Map<string, Result>();
  return (...args) => {
    const name = hex(H("remembered", args));
    const result = results.get(name) ?? check(...args);
    if (results.size >= MOST_RESULTS) results.clear();
    results.set(name, result);
    return result;
  };
}
