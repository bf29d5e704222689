// Sets of a claim's samples, as rising lists of their numbers.
import { SAMPLES } from "./puzzle.js";

export type Samples = readonly number[];

export const SAMPLES_BYTES = SAMPLES / 8;
export const ALL_SAMPLES: Samples = [...Array(SAMPLES).keys()];

export function decodeSamples(bytes: Uint8Array): Samples {
  return ALL_SAMPLES.filter((sample) => (bytes[sample >> 3] ?? 0) & (1 << (sample % 8)));
}

export function encodeSamples(samples: Samples): Uint8Array {
  const bytes = Buffer.alloc(SAMPLES_BYTES);
  for (const sample of samples) bytes.writeUInt8(bytes.readUInt8(sample >> 3) | (1 << (sample % 8)), sample >> 3);
  return bytes;
}

/** The samples that no vote covers. */
export function spotSamples(rules: number, underAModule: boolean): Samples {
  return rules >= 7 && underAModule ? [64, 65] : [0, 1];
}
