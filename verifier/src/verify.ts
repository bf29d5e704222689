// Recounts exports, and compares all that they state with the recount.
import type { DescMessage, MessageShape } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { Books } from "./books.js";
import { demandEqual } from "./compare.js";
import { BadInput, Discrepancy, demand, within } from "./errors.js";
import { Reader, exportsAt, readItems } from "./export.js";
import { checkFields } from "./fields.js";
import { HASH_BYTES, hex, same, u32 } from "./frame.js";
import { checkpointHash, networkId } from "./hashes.js";
import { checkSuccessions, keepsSuccessions } from "./keys.js";
import { checkVersion } from "./limits.js";
import { Replay, type Recount } from "./replay.js";

/** What the caller already knows, and an export must agree with. */
export interface Known {
  network?: pb.Network;
  /** The checkpoint that an earlier export ended in. */
  checkpoint?: pb.Checkpoint;
  /** For an export without openings, the brief hashes that it states, by host in hex. */
  briefHashes?: ReadonlyMap<string, Uint8Array>;
}

/** An epoch whose export agrees with the recount. */
export interface Verified extends Recount {
  network: pb.Network;
  /** Whether its first checkpoint was tied to the genesis or to the epoch before. */
  linked: boolean;
  /** Names its first stray command. */
  stray: string | undefined;
}

/** Verifies an export, or each in a folder, as epochs of one network. */
export async function* verifyPath(
  path: string,
  { network, withoutOpenings }: { network?: pb.Network; withoutOpenings?: boolean } = {},
): AsyncGenerator<Verified> {
  let known: Known = { network };
  for (const file of await exportsAt(path)) {
    try {
      const briefHashes = withoutOpenings ? await readBriefHashes(file) : undefined;
      const verified = await verifyExport(new Reader(readItems(file)), { ...known, briefHashes });
      known = { network: known.network ?? verified.network, checkpoint: verified.after };
      yield verified;
    } catch (error) {
      if (error instanceof Discrepancy || error instanceof BadInput) error.message = `${file}: ${error.message}`;
      throw error;
    }
  }
}

/** Host records come after the entries that need them, so this is a pass of its own. Rules 1 keep only 4 bytes. */
async function readBriefHashes(file: string): Promise<Map<string, Uint8Array>> {
  const briefHashes = new Map<string, Uint8Array>();
  for await (const item of readItems(file)) {
    if (item.case !== "host" || !item.value.claim) continue;
    const { briefHash, check } = item.value.claim;
    briefHashes.set(hex(item.value.key), briefHash.length === HASH_BYTES ? briefHash : u32(check));
  }
  return briefHashes;
}

/** Verifies one export. It throws a Discrepancy at the first thing that does not follow. */
export async function verifyExport(reader: Reader, known: Known): Promise<Verified> {
  const network = await reader.one("network");
  checkVersion("it", network.version);
  demand(!known.network || same(networkId(known.network), networkId(network)), "it is of another network");
  const before = await reader.one("before");
  checkVersion("its checkpoint", before.version);
  checkFields(network.version, pb.NetworkSchema, network);
  checkFields(before.version, pb.CheckpointSchema, before);
  const linked = checkLink(network, before, known.checkpoint);
  checkKeepers(network, before);

  const books = within("the first checkpoint", () => new Books(network, before));
  within("the first checkpoint", () => checkHolders(books));
  const replay = within("the first checkpoint", () => new Replay(books, known.briefHashes));
  try {
    return { ...(await recount(replay, reader, network, known)), network, linked, stray: replay.stray };
  } catch (error) {
    if (error instanceof Discrepancy && replay.stray) error.message += `; and before that, ${replay.stray}`;
    throw error;
  }
}

/** Applies an export's entries, and compares all its later items with the result. */
async function recount(replay: Replay, reader: Reader, network: pb.Network, known: Known): Promise<Recount> {
  const { books } = replay;
  for await (const entry of reader.all("entry")) within(`entry ${entry.index}`, () => replay.apply(entry));
  const summary = await reader.one("epoch");

  await compareAll(pb.FactSchema, reader.all("fact"), books.facts, (fact) => `fact ${fact.seq}`);
  const { result } = replay;
  demand(result, "its entries do not settle the epoch");
  await compareAll(pb.HostRecordSchema, reader.all("host"), result.hosts, (host) => `host ${hex(host.key)}`);
  demandEqual(pb.CheckpointSchema, "the last checkpoint", await reader.one("after"), result.after);
  demandEqual(pb.EpochSchema, "the summary", summary, result.epoch);
  demand(network.version === books.rules, `it has version ${network.version}, but settles under rules ${books.rules}`);
  const [listed, last] = [known.network?.successions ?? [], books.roster];
  demand(
    keepsSuccessions(last, listed.slice(0, last.successions.length)),
    "its operator's keys are not those of the network file",
  );
  await reader.end();
  return result;
}

/** Checks what a first checkpoint can show by itself of who may sign. */
function checkHolders(books: Books): void {
  checkSuccessions(books, books.roster);
  for (const { key, owner, signer, allowance, nonce, ...account } of books.start.accounts) {
    books.classOf(account);
    const sound =
      owner.length === 0
        ? (signer.length === 0 || (books.rules >= 5 && nonce > 0n)) && allowance === 0n
        : nonce === 0n && books.accounts.get(hex(owner))?.nonce;
    demand(sound, `account ${hex(key)} is a machine in part, and has no owner that can be one`);
  }
}

/** Keepers of version 1 sent their own network file's list. */
function checkKeepers({ version, keepers }: pb.Network, { roster }: pb.Checkpoint): void {
  if (version > 1 && roster) demandEqual(pb.RosterSchema, "its list of keepers", { ...roster, keepers }, roster);
}

function checkLink(network: pb.Network, before: pb.Checkpoint, earlier?: pb.Checkpoint): boolean {
  demand(before.epoch >= (earlier?.epoch ?? 1n), `epoch ${before.epoch} is out of order`);
  if (before.epoch === 1n) {
    demand(same(checkpointHash(before), network.genesisHash), "it does not start from the network's genesis");
    return true;
  }
  if (earlier?.epoch !== before.epoch) return false;
  demandEqual(pb.CheckpointSchema, "the link to the epoch before", before, earlier);
  return true;
}

async function compareAll<Desc extends DescMessage>(
  schema: Desc,
  exported: AsyncIterable<MessageShape<Desc>>,
  recounted: readonly MessageShape<Desc>[],
  name: (message: MessageShape<Desc>) => string,
): Promise<void> {
  let count = 0;
  for await (const message of exported) demandEqual(schema, name(message), message, recounted[count++]);
  const missing = recounted[count];
  if (missing) demandEqual(schema, name(missing), undefined, missing);
}
