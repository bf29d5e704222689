// Finds a seat's duties, checks their briefs, and votes.
import { appendFile, mkdir } from "node:fs/promises";
import { join } from "node:path";
import { setImmediate as letOthersRun, setTimeout as sleep } from "node:timers/promises";
import { create, toJsonString } from "@bufbuild/protobuf";
import { NodeService, type PostBallotResponse } from "../verifier/gen/assay/v1/api_pb.js";
import { BallotSchema, Fate, Reason, ReceiptSchema } from "../verifier/gen/assay/v1/record_pb.js";
import type { Finding, Receipt, Seal, Seat } from "../verifier/gen/assay/v1/record_pb.js";
import { Draw, Table } from "../verifier/src/draw.js";
import { signedBy } from "../verifier/src/ed25519.js";
import { reason } from "../verifier/src/errors.js";
import { at, hex, same } from "../verifier/src/frame.js";
import { ballotHash, briefsHash, receiptHash } from "../verifier/src/hashes.js";
import { MAX_VOTES } from "../verifier/src/limits.js";
import { jobOf, shortRunner } from "../verifier/src/puzzle.js";
import { Round, ZERO_TAG, type Brief, type Vote } from "../verifier/src/round.js";
import type { Attempt } from "./attempt.js";
import { Refused } from "./refusal.js";
import { RULES } from "./rules.js";

const MAX_BRIEFS = 4096;
const WAIT_MS = 2_000n;
/** How long a vote may wait for others to share its ballot. */
const HOLD_MS = 1_000;
/** The pause before briefs are fetched again, if none was ready or a keeper has found one damaged. */
const REFETCH_MS = 200;
const NETWORK_DIGITS = 16;

/** The seat's slots on each claim that it has still to vote on. */
type Duties = Map<number, number[]>;

/** A claim's brief, and the votes worked out from it. */
interface Checked {
  brief: Brief;
  votes: Vote[];
}

export class Validator {
  constructor(
    private readonly attempt: Attempt,
    private readonly seal: Seal,
    private readonly seat: Seat,
    private readonly folder: string,
  ) {}

  async firstRound(): Promise<void> {
    await this.vote(new Round(this.seal.id, 1), [...Array(this.seal.claims).keys()]);
  }

  /** Votes in second committees as claims are called to them, until the attempt ends. */
  async secondRound(): Promise<void> {
    const { keepers, watcher, epoch, signal } = this.attempt;
    const round = new Round(this.seal.id, 2);
    for (let answered = 0; ;) {
      while ((watcher.epoch.counts?.called ?? 0) <= answered) await watcher.next(signal);
      answered = watcher.epoch.counts?.called ?? 0;
      const { called } = await keepers.call(NodeService.method.getProgress, { epoch }, { signal });
      const claims = [...Array(this.seal.claims).keys()].filter((i) => at(called, i >> 3) & (1 << (i % 8)));
      await this.vote(round, claims);
    }
  }

  /**
   * The seat's slots on some claims. To draw every committee, three rows will do: the weight before the seat,
   * the seat, and the rest. A large network needs the protocol's shortcut from seat to duties.
   */
  private dutiesAmong(round: Round, claims: number[]): Duties {
    const { offset, weight } = this.seat;
    const weights = [offset, weight, this.seal.totalWeight - offset - weight];
    const rows = weights.map((weight, i) => ({ key: Uint8Array.of(i), weight }));
    const table = new Table(rows.filter((row) => row.weight > 0n));
    const own = table.rowAt(offset);
    const draw = new Draw(table, this.seal.id, round.number, this.seal.claims, round.slots);
    const slotsOn = (claim: number) => [...draw.committee(claim)].flatMap((row, slot) => (row === own ? [slot] : []));
    return new Map(claims.map((claim) => [claim, slotsOn(claim)] as const).filter(([, slots]) => slots.length > 0));
  }

  /** Goes on until each of the claims has this validator's votes, or needs none. */
  private async vote(round: Round, among: number[]): Promise<void> {
    const { keepers, key, epoch, signal } = this.attempt;
    if (this.seal.small) return;
    const duties = this.dutiesAmong(round, among);
    const pending = [...duties.keys()];
    while (pending.length > 0) {
      const claims = pending.splice(0, MAX_BRIEFS).sort((a, b) => a - b);
      const { briefs, done, findings } = await keepers.call(
        NodeService.method.getBriefs,
        { epoch, round: round.number, validator: key.public, claims, waitMs: WAIT_MS },
        { waitMs: WAIT_MS, signal },
      );
      // A relay does not hold this call until there is news.
      if (briefs.length + done.length === 0) await sleep(REFETCH_MS, undefined, { signal });
      const finished = new Set(done);
      for await (const checked of this.checkAll(round, duties, round.decodeBriefs(briefs), findings)) {
        const damaged = await this.cast(round, checked);
        for (const { brief } of checked) if (!damaged.has(brief.claim)) finished.add(brief.claim);
        if (damaged.size > 0) await sleep(REFETCH_MS, undefined, { signal });
      }
      pending.push(...claims.filter((claim) => !finished.has(claim)));
    }
  }

  /** Checks briefs, and yields them a ballot's worth at a time. */
  private async *checkAll(
    round: Round,
    duties: Duties,
    briefs: Brief[],
    findings: Finding[],
  ): AsyncGenerator<Checked[]> {
    let checked: Checked[] = [];
    let sendAt = performance.now() + HOLD_MS;
    for (const brief of briefs) {
      const finding = findings.find(({ claim }) => claim === brief.claim);
      checked.push({ brief, votes: await this.check(round, duties.get(brief.claim) ?? [], brief, finding) });
      const mayOverflow = checked.reduce((sum, { votes }) => sum + votes.length, round.slots) > MAX_VOTES;
      if (mayOverflow || brief === briefs.at(-1) || performance.now() >= sendAt) {
        yield checked;
        checked = [];
        sendAt = performance.now() + HOLD_MS;
      }
    }
  }

  /** The votes of the seat's slots on one claim. It computes each sample once, however many of them check it. */
  private async check(round: Round, slots: number[], brief: Brief, finding?: Finding): Promise<Vote[]> {
    const { keepers, key, epoch, challenge, params, signal } = this.attempt;
    const { claim, host, score, listed } = brief;
    const job = jobOf(keepers.networkId, epoch, challenge, host);
    const run = shortRunner(params, job, { sealId: this.seal.id, host, score });
    const isFalse = finding && !same(run(finding.sample), finding.openedOutput);
    const outputs: Uint8Array[] = [];
    const votes: Vote[] = [];
    for (const slot of slots) {
      const samples = round.checks(slot, listed);
      if (samples.length === 0) continue;
      const checked = () => samples.map((sample) => (outputs[sample] ??= run(sample)));
      votes.push({ claim, slot, tag: isFalse ? ZERO_TAG : round.tag(round.key(key.public), claim, slot, checked()) });
      await letOthersRun(undefined, { signal });
    }
    return votes;
  }

  /** Sends one ballot, and returns the claims whose briefs have to be fetched again. */
  private async cast(round: Round, checked: Checked[]): Promise<Set<number>> {
    const voted = checked.filter(({ votes }) => votes.length > 0);
    const votes = voted.flatMap(({ votes }) => votes);
    if (votes.length === 0) return new Set();
    const briefs = voted.map(({ brief }) => round.encodeBrief(brief));
    try {
      const { fates } = await this.post(round, votes, briefs);
      return new Set(votes.filter((_, i) => fates[i] === Fate.DAMAGED_BRIEF).map(({ claim }) => claim));
    } catch (error) {
      if (!(error instanceof Refused) || error.refusal.reason !== Reason.DRIFTED) throw error;
      return new Set(votes.map(({ claim }) => claim));
    }
  }

  private async post(round: Round, votes: Vote[], briefs: Uint8Array[]): Promise<Receipt> {
    const { keepers, key, epoch, signal } = this.attempt;
    const ballot = create(BallotSchema, {
      epoch,
      round: round.number,
      sealId: this.seal.id,
      validator: key.public,
      seat: this.seat,
      votes: round.encodeVotes(votes),
      briefsHash: briefsHash(briefs),
    });
    const hash = ballotHash(keepers.networkId, ballot);
    ballot.signature = key.sign(hash);

    const receiptIn = ({ receipt }: PostBallotResponse): Receipt => {
      const signer = keepers.members.find(({ id }) => id === receipt?.keeper);
      const sound =
        receipt &&
        signer &&
        same(receipt.ballotHash, hash) &&
        receipt.fates.length === votes.length &&
        signedBy(RULES, signer.key, receiptHash(keepers.networkId, receipt), receipt.signature);
      if (!sound) throw new Error("its receipt does not verify");
      return receipt;
    };
    const answer = await keepers.call(NodeService.method.postBallot, { ballot }, { signal, check: receiptIn });
    const receipt = receiptIn(answer);
    const counted = receipt.fates.filter((fate) => fate === Fate.COUNTED).length;
    console.log(`epoch ${epoch}: ${counted} of ${votes.length} votes counted in round ${round.number}`);
    await this.keep(receipt).catch((error: unknown) => console.error(`cannot keep a receipt: ${reason(error)}`));
    return receipt;
  }

  private async keep(receipt: Receipt): Promise<void> {
    const folder = join(this.folder, "receipts", hex(this.attempt.keepers.networkId).slice(0, NETWORK_DIGITS));
    await mkdir(folder, { recursive: true });
    const line = toJsonString(ReceiptSchema, receipt, { useProtoFieldName: true });
    await appendFile(join(folder, `epoch-${receipt.epoch}.jsonl`), `${line}\n`);
  }
}
