// An epoch that the upgrade to rules 5 has stopped: keepers check what is left of it, and then agree to end it.
import { create, equals } from "@bufbuild/protobuf";
import * as pb from "../../gen/assay/v1/record_pb.js";
import { threshold } from "../bls.js";
import type { Books } from "../books.js";
import type { Court } from "../court.js";
import { isRecall } from "../limits.js";
import { decodeSamples, type Samples } from "../samples.js";
import type { Trial } from "../trial.js";

const MAX_PARTS = 4096;

export class CloseOut {
  /** The claims that are not decided yet, with their open samples and each keeper's wrong sample, if it found one. */
  private readonly unchecked = new Map<Trial, { open: Samples; found: Map<bigint, number | undefined> }>();
  /** By keeper. */
  private readonly closings = new Map<bigint, (pb.Recall | undefined)[]>();

  /** Stops the epoch, which has a court if it has a seed. */
  constructor(
    private readonly books: Books,
    readonly court?: Court,
  ) {
    if (!court) return;
    court.sealed.stamped?.endAll();
    court.reviewAll();
    for (const trial of court.trials.filter(({ opened, isOwed, accepted }) => opened && isOwed && !accepted)) {
      this.unchecked.set(trial, { open: trial.uncovered, found: new Map() });
    }
  }

  /** The recalls that a majority agree on, once they do. */
  get agreed(): pb.Recall[] | undefined {
    const whole = [...this.closings.values()].filter((parts) => parts.every((part) => part !== undefined));
    const alike = (a: pb.Recall[], b: pb.Recall[]) =>
      a.length === b.length && a.every((part, i) => b[i] && equals(pb.RecallSchema, part, b[i]));
    const majority = threshold(this.books.roster.keepers.length);
    return whole.find((parts) => whole.filter((other) => alike(parts, other)).length >= majority);
  }

  rule(ruling: pb.Ruling): void {
    const { books, court } = this;
    const trial = court?.trials[ruling.claim];
    if (!court || !trial?.opened || ruling.epoch !== books.epoch) return;
    court.rerun(trial.opened, ruling);
    const check = this.unchecked.get(trial);
    if (!check || !books.isKeeper(ruling.keeper) || check.found.has(ruling.keeper)) return;
    const [clean, wrong] = [decodeSamples(ruling.clean), ruling.wrong ? ruling.sample : undefined];
    const answers = wrong === undefined ? check.open.every((s) => clean.includes(s)) : check.open.includes(wrong);
    if (!answers) return;

    const decides = books.roster.keepers.length === 1 || [...check.found.values()].includes(wrong);
    trial.rulings.push(ruling);
    check.found.set(ruling.keeper, wrong);
    if (!decides) return;
    this.unchecked.delete(trial);
    court.changed.add(trial);
    trial.wrongSample = wrong;
    trial.isFalse = wrong !== undefined;
    if (trial.isFalse) return;
    trial.disputes.clear();
    for (const sample of check.open) trial.coveredByKeepers.add(sample);
  }

  close({ epoch, keeper, part, parts, recall = create(pb.RecallSchema) }: pb.Closing): void {
    const { books, closings } = this;
    if (epoch !== books.epoch || !books.isKeeper(keeper)) return;
    if (part >= parts || parts > MAX_PARTS || !isRecall(recall)) return;
    const earlier = closings.get(keeper);
    const all = earlier?.length === parts ? earlier : Array.from<pb.Recall | undefined>({ length: parts });
    closings.set(keeper, all.with(part, recall));
  }

  giveUpTheRest(): void {
    for (const trial of this.unchecked.keys()) trial.givenUp = true;
    this.court?.reviewAll();
  }
}
