// The backups that the record lists, and keepers' words on how far they have come.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";
import { demand } from "./errors.js";

const MAX_BACKUPS = 8;
/** Before rules 7, the ID of a backup that has been set up, and has not worked yet. */
const UNPROVEN = 0n;

const inOrder = <T>(map: Map<bigint, T>) => [...map].sort(([a], [b]) => Number(a - b)).map(([, item]) => item);

export function checkListings(listings: pb.ListedBackup[]): void {
  const rising = listings.every(({ id }, i) => id > (listings[i - 1]?.id ?? 0n));
  demand(rising && listings.length <= MAX_BACKUPS, "its backups are too many, or their IDs do not rise from 1");
}

export function backupsOf(books: Books): OrderedBackups | SelfListedBackups {
  return books.start.version >= 7 ? new OrderedBackups(books) : new SelfListedBackups(books);
}

class OrderedBackups {
  /** By ID. */
  private listed: Map<bigint, pb.ListedBackup>;
  /** By keeper. */
  private readonly words: Map<bigint, pb.Backup>;

  constructor(private readonly books: Books) {
    const { listedBackups, backups, backupWords } = books.start;
    const all = [...listedBackups, ...backups.map(({ id }) => create(pb.ListedBackupSchema, { id }))];
    this.listed = new Map(all.map((listing) => [listing.id, listing]));
    this.words = new Map(backupWords.map((word) => [word.keeper, word]));
  }

  hear({ id, keeper, index, stamp, epoch }: pb.Backup): void {
    const isNews = id !== 0n && index < this.books.index && index > (this.words.get(keeper)?.index ?? -1n);
    if (isNews && this.books.isKeeper(keeper))
      this.words.set(keeper, create(pb.BackupSchema, { id, keeper, index, stamp, epoch }));
  }

  allow(order: pb.Order): boolean {
    return this.listedAfter(order).size <= MAX_BACKUPS;
  }

  order(order: pb.Order): void {
    this.listed = this.listedAfter(order);
    for (const { id, keeper } of this.words.values()) if (id === order.forgetBackup) this.words.delete(keeper);
  }

  changeKeepers(): void {
    for (const keeper of this.words.keys()) if (!this.books.isKeeper(keeper)) this.words.delete(keeper);
  }

  close() {
    return { listedBackups: inOrder(this.listed), backupWords: inOrder(this.words) };
  }

  private listedAfter({ forgetBackup, listBackups }: pb.Order): Map<bigint, pb.ListedBackup> {
    const kept = [...this.listed.values()].filter(({ id }) => id !== forgetBackup);
    return new Map([...kept, ...listBackups].map((listing) => [listing.id, listing]));
  }
}

/** Under rules 5 and 6. */
class SelfListedBackups {
  /** By ID. */
  private readonly listed: Map<bigint, pb.Backup>;
  private closed: boolean;

  constructor(private readonly books: Books) {
    this.listed = new Map(books.start.backups.map((backup) => [backup.id, backup]));
    this.closed = books.start.backupsClosed;
  }

  hear(backup: pb.Backup): void {
    const { books, listed } = this;
    const last = listed.get(backup.id);
    if (!books.isKeeper(backup.keeper) || backup.index >= books.index) return;
    if (last ? last.index >= backup.index : listed.size >= MAX_BACKUPS || this.closed) return;
    if (backup.id === UNPROVEN && listed.size > 0) return;
    listed.delete(UNPROVEN);
    listed.set(backup.id, backup);
  }

  allow(): boolean {
    return true;
  }

  order({ forgetBackup: id, closeBackups }: pb.Order): void {
    const wasLast = id !== undefined && this.listed.delete(id) && this.listed.size === 0;
    if (wasLast && id !== UNPROVEN && this.books.rules >= 6) this.listed.set(UNPROVEN, create(pb.BackupSchema));
    this.closed = closeBackups ?? this.closed;
  }

  /** A word outlasts its keeper. */
  changeKeepers(): void {}

  close() {
    return { backups: inOrder(this.listed), backupsClosed: this.closed };
  }
}
