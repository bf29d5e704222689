// Finds a seat's duties, checks their briefs, and votes.
import { appendFile, mkdir } from "node:fs/promises";
import { join } from "node:path";
import { setImmediate as letOthersRun } from "node:timers/promises";
import { create, toJsonString } from "@bufbuild/protobuf";
import { NodeService, type PostBallotResponse } from "../verifier/gen/assay/v1/api_pb.js";
import { BallotSchema, Fate, ReceiptSchema } from "../verifier/gen/assay/v1/record_pb.js";
import type { Receipt, Seal, Seat } from "../verifier/gen/assay/v1/record_pb.js";
import { Draw, FIRST_SLOTS, Table } from "../verifier/src/draw.js";
import { signedBy } from "../verifier/src/ed25519.js";
import { reason } from "../verifier/src/errors.js";
import { at, hex, same } from "../verifier/src/frame.js";
import { ballotHash, briefsHash, receiptHash } from "../verifier/src/hashes.js";
import { briefOf, hashBrief, jobOf, openedOutput, picksOf, unitOutput } from "../verifier/src/puzzle.js";
import { awaitTurn, type Attempt } from "./attempt.js";
import { RULES } from "./keepers.js";

/** Where a brief's parts start, after the claim's index. */
const BRIEF = { host: 4, score: 36, firstBytes: 76, size: 204 };
const VALID = 0;
const MAX_BRIEFS = 4096;
const LINGER_MS = 100n;
const WAIT_MS = 2_000n;
/** How long a vote may wait for others to share its ballot. */
const HOLD_MS = 1_000;
const NETWORK_DIGITS = 16;

interface Vote {
  claim: number;
  choice: number;
  brief: Uint8Array;
}

export class Validator {
  constructor(
    private readonly attempt: Attempt,
    private readonly seal: Seal,
    private readonly seat: Seat,
    private readonly folder: string,
  ) {}

  async firstRound(): Promise<void> {
    const duties = this.dutiesAmong(1, FIRST_SLOTS, [...Array(this.seal.claims).keys()]);
    await awaitTurn(this.attempt, this.seal, this.seal.claims);
    await this.vote(1, duties);
  }

  /** Votes in second committees as claims are called to them, until the attempt ends. */
  async secondRound(): Promise<void> {
    const { keepers, watcher, epoch, params, signal } = this.attempt;
    for (let answered = 0; ;) {
      while ((watcher.epoch.counts?.called ?? 0) <= answered) await watcher.next(signal);
      answered = watcher.epoch.counts?.called ?? 0;
      const { called } = await keepers.call(NodeService.method.getProgress, { epoch }, { signal });
      const claims = [...Array(this.seal.claims).keys()].filter((i) => at(called, i >> 3) & (1 << (i % 8)));
      await this.vote(2, this.dutiesAmong(2, params.escalationSlots, claims));
    }
  }

  /**
   * The claims on whose committee the seat has a slot. To draw every committee, three rows will do: the weight
   * before the seat, the seat, and the rest. A large network needs the protocol's shortcut from seat to duties.
   */
  private dutiesAmong(round: number, slots: number, claims: number[]): number[] {
    const { offset, weight } = this.seat;
    const weights = [offset, weight, this.seal.totalWeight - offset - weight];
    const rows = weights.map((weight, i) => ({ key: Uint8Array.of(i), weight }));
    const table = new Table(rows.filter((row) => row.weight > 0n));
    const draw = new Draw(table, this.seal.id, round, this.seal.claims, slots);
    return claims.filter((claim) => draw.committee(claim).includes(table.rowAt(offset)));
  }

  /** Goes on until each claim has this validator's vote, or needs none. */
  private async vote(round: number, pending: number[]): Promise<void> {
    const { keepers, key, epoch, signal } = this.attempt;
    while (pending.length > 0) {
      const claims = pending.splice(0, MAX_BRIEFS);
      const { briefs, done } = await keepers.call(
        NodeService.method.getBriefs,
        { epoch, round, validator: key.public, claims, lingerMs: LINGER_MS, waitMs: WAIT_MS },
        { waitMs: WAIT_MS, signal },
      );
      const finished = new Set(done);
      for await (const votes of this.checkAll(Buffer.from(briefs))) {
        const { fates } = await this.cast(round, votes);
        votes.filter((_, i) => fates[i] !== Fate.DAMAGED_BRIEF).forEach(({ claim }) => finished.add(claim));
      }
      pending.push(...claims.filter((claim) => !finished.has(claim)));
    }
  }

  /** Checks briefs, and yields the votes a ballot at a time. */
  private async *checkAll(briefs: Buffer): AsyncGenerator<Vote[]> {
    let votes: Vote[] = [];
    let sendAt = performance.now() + HOLD_MS;
    for (let start = 0; start < briefs.length; start += BRIEF.size) {
      const brief = briefs.subarray(start, start + BRIEF.size);
      const choice = await this.check(brief);
      // A false accusation burns the bond, so a second run has to agree.
      if (choice === VALID || choice === (await this.check(brief))) {
        votes.push({ claim: brief.readUInt32BE(0), choice, brief });
      }
      const last = start + BRIEF.size >= briefs.length;
      if (votes.length > 0 && (last || performance.now() >= sendAt)) {
        yield votes;
        votes = [];
        sendAt = performance.now() + HOLD_MS;
      }
    }
  }

  /** Returns VALID, or the first wrong sample plus 1. */
  private async check(brief: Buffer): Promise<number> {
    const { keepers, epoch, challenge, params, signal } = this.attempt;
    const claim = brief.readUInt32BE(0);
    const host = brief.subarray(BRIEF.host, BRIEF.score);
    const score = brief.readBigUInt64BE(BRIEF.score);
    const job = jobOf(keepers.networkId, epoch, challenge, host);
    const right: Uint8Array[] = [];
    for (const [sample, unit] of picksOf(this.seal.id, host, score).entries()) {
      const output = unitOutput(params, job, unit);
      if (output[0] !== brief[BRIEF.firstBytes + sample]) return sample + 1;
      right.push(output);
      await letOthersRun(undefined, { signal });
    }
    const areOpened = (outputs: Uint8Array) => same(briefOf(claim, host, score, outputs), brief);
    if (areOpened(Buffer.concat(right))) return VALID;
    const check = ({ outputs }: { outputs: Uint8Array }) => {
      if (!areOpened(outputs)) throw new Error("its outputs are not those of the brief");
    };
    const { outputs } = await keepers.call(NodeService.method.getOutputs, { epoch, claim }, { signal, check });
    return right.findIndex((output, sample) => !same(output, openedOutput(outputs, sample))) + 1;
  }

  private async cast(round: number, votes: Vote[]): Promise<Receipt> {
    const { keepers, key, epoch, signal } = this.attempt;
    const ballot = create(BallotSchema, { epoch, round, sealId: this.seal.id, validator: key.public, seat: this.seat });
    ballot.claims = votes.map(({ claim }) => BigInt(claim));
    ballot.choices = votes.map(({ choice }) => BigInt(choice));
    ballot.briefsHash = briefsHash(votes.map(({ brief }) => hashBrief(brief)));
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
    console.log(`epoch ${epoch}: ${counted} of ${votes.length} votes counted in round ${round}`);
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
