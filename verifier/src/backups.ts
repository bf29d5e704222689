// The record's word on how far each backup has come.
import { create } from "@bufbuild/protobuf";
import { type Backup, BackupSchema } from "../gen/assay/v1/record_pb.js";
import type { Books } from "./books.js";

const MAX_BACKUPS = 8;
/** The ID of a backup that has been set up, and has not worked yet. */
const UNPROVEN = 0n;

export function noteBackup(books: Books, backup: Backup): void {
  const { backups } = books;
  const listed = backups.get(backup.id);
  if (!books.isKeeper(backup.keeper) || backup.index >= books.index) return;
  if (listed ? listed.index >= backup.index : backups.size >= MAX_BACKUPS || books.backupsClosed) return;
  if (backup.id === UNPROVEN && backups.size > 0) return;
  backups.delete(UNPROVEN);
  backups.set(backup.id, backup);
}

export function forgetBackup({ backups, rules }: Books, id: bigint): void {
  const wasLast = backups.delete(id) && backups.size === 0;
  if (wasLast && id !== UNPROVEN && rules >= 6) backups.set(UNPROVEN, create(BackupSchema));
}
