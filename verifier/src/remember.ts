// Keeps the results of costly checks. Every roster repeats its successions and commitments.
import { H, hex } from "./frame.js";

const MOST_RESULTS = 4096;

export function remembering<Args extends Uint8Array[]>(check: (...args: Args) => boolean): (...args: Args) => boolean {
  const results = new Map<string, boolean>();
  return (...args) => {
    const name = hex(H("remembered", args));
    const result = results.get(name) ?? check(...args);
    if (results.size >= MOST_RESULTS) results.clear();
    results.set(name, result);
    return result;
  };
}
