// Outages under rules 1 to 4, which take a long gap between two stamps for one.
import { greatest } from "../frame.js";
import type { Replay } from "../replay.js";

export function chargeAnyOutage({ stage, books, summary }: Replay, lastStamp: bigint): void {
  const { now, timetable } = books;
  const waiting = stage.phase === "waiting";
  if (lastStamp === 0n || (waiting && books.onHold)) return;
  const since = waiting ? greatest(lastStamp, timetable.dueAt) : lastStamp;
  if (now - since <= timetable.outageMs) return;
  if (books.rules > 1) timetable.extendGrace(now, now - since);
  if (stage.phase === "court") stage.court.sealed.stamped?.chargeOutage(since);
  if (stage.phase !== "work") return;
  stage.lost += now - since;
  stage.sealAt = greatest(stage.sealAt, now + books.params.workMs / 4n);
  if (books.rules > 1) summary.sealAt = stage.sealAt;
}
