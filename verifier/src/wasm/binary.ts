// Reads and writes the pieces of WebAssembly's binary format. The platform has validated what is read.
import { at } from "../frame.js";

export type Bytes = readonly number[];

export class Cursor {
  position = 0;

  constructor(private readonly bytes: Uint8Array) {}

  get done(): boolean {
    return this.position >= this.bytes.length;
  }

  byte(): number {
    return at(this.bytes, this.position++);
  }

  /** Reads a LEB128 number. Its value is right only if it is unsigned and fits 53 bits. */
  number(): number {
    for (let value = 0, scale = 1; ; scale *= 128) {
      const byte = this.byte();
      value += (byte & 0x7f) * scale;
      if (byte < 0x80) return value;
    }
  }

  take(length: number): Uint8Array {
    this.position += length;
    return this.since(this.position - length);
  }

  since(start: number): Uint8Array {
    return this.bytes.subarray(start, this.position);
  }

  rest(): Uint8Array {
    return this.take(this.bytes.length - this.position);
  }

  /** Reads bytes that follow their length. */
  sized(): Uint8Array {
    return this.take(this.number());
  }

  /** Reads items that follow their number. */
  list<T>(read: () => T): T[] {
    return Array.from({ length: this.number() }, read);
  }
}

/** The LEB128 form of a number that is not negative. It reads the same as signed and as unsigned. */
export function leb(value: number): number[] {
  return value < 0x40 ? [value] : [0x80 | (value % 128), ...leb(Math.floor(value / 128))];
}

export function sized(content: Bytes | Uint8Array): number[] {
  return [...leb(content.length), ...content];
}

export function list(items: readonly Bytes[]): number[] {
  return [...leb(items.length), ...items.flat()];
}
