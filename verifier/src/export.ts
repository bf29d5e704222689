// Reads export files and network files.
import { createReadStream } from "node:fs";
import { readFile, readdir, stat } from "node:fs/promises";
import { join } from "node:path";
import { fromJsonString } from "@bufbuild/protobuf";
import { sizeDelimitedDecodeStream } from "@bufbuild/protobuf/wire";
import { ExportResponseSchema, type ExportResponse } from "../gen/assay/v1/api_pb.js";
import { NetworkSchema, type Network } from "../gen/assay/v1/record_pb.js";
import { BadInput, reason } from "./errors.js";
import { checkVersion } from "./limits.js";

const MAX_ITEM_BYTES = 256 << 20;

export type Item = ExportResponse["item"];
type Kind = NonNullable<Item["case"]>;
type Value<K extends Kind> = Extract<Item, { case: K }>["value"];

/** The items of an export file, decoded as they are read. */
export async function* readItems(path: string): AsyncGenerator<Item> {
  try {
    const chunks = createReadStream(path, { highWaterMark: 1 << 20 });
    const options = { readMaxBytes: MAX_ITEM_BYTES };
    for await (const { item } of sizeDelimitedDecodeStream(ExportResponseSchema, chunks, options)) yield item;
  } catch (error) {
    throw new BadInput(`it cannot be read as an export: ${reason(error)}`);
  }
}

/** Hands out an export's items, and refuses any that are out of order. */
export class Reader {
  private ahead?: IteratorResult<Item>;

  constructor(private readonly items: AsyncIterator<Item> | Iterator<Item>) {}

  async one<K extends Kind>(kind: K): Promise<Value<K>> {
    for await (const value of this.all(kind)) return value;
    throw new BadInput(`it is no whole export: its \`${kind}\` item is missing or out of place`);
  }

  async *all<K extends Kind>(kind: K): AsyncGenerator<Value<K>> {
    for (;;) {
      const next = (this.ahead ??= await this.items.next());
      if (next.done) throw new BadInput("it is no whole export: it ends before its last checkpoint");
      if (next.value.case !== kind) return;
      this.ahead = undefined;
      yield next.value.value as Value<K>;
    }
  }

  async end(): Promise<void> {
    if (!(this.ahead ?? (await this.items.next())).done) throw new BadInput("it goes on after its last checkpoint");
  }
}

/** The file itself, or all of a folder's files that are not hidden, in order of epoch. */
export async function exportsAt(path: string): Promise<string[]> {
  const found = await stat(path)
    .then((info) => (info.isDirectory() ? readdir(path, { withFileTypes: true }) : undefined))
    .catch((error: unknown) => Promise.reject(new BadInput(reason(error))));
  if (!found) return [path];
  const files = new Map<bigint, string>();
  for (const { name } of found.filter((entry) => !entry.isDirectory() && !entry.name.startsWith("."))) {
    const file = join(path, name);
    const epoch = await epochOf(file).catch((error: unknown) =>
      Promise.reject(new BadInput(`${file}: ${reason(error)}`)),
    );
    if (files.has(epoch)) throw new BadInput(`${files.get(epoch)} and ${file} are both of epoch ${epoch}`);
    files.set(epoch, file);
  }
  if (files.size === 0) throw new BadInput(`${path} holds no export`);
  return [...files].sort(([a], [b]) => Number(a - b)).map(([, file]) => file);
}

async function epochOf(file: string): Promise<bigint> {
  const items = readItems(file);
  try {
    const reader = new Reader(items);
    checkVersion("it", (await reader.one("network")).version);
    return (await reader.one("before")).epoch;
  } finally {
    await items.return(undefined);
  }
}

export async function readNetwork(path: string): Promise<Network> {
  try {
    return fromJsonString(NetworkSchema, await readFile(path, "utf8"));
  } catch (error) {
    throw new BadInput(`${path} cannot be read as a network file: ${reason(error)}`);
  }
}
