// Applies an epoch's log entries, from the checkpoint before it to its settlement.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { checkPause, pause } from "./absences.js";
import { checkBallot } from "./ballots.js";
import { checkBatch } from "./batches.js";
import type { Books } from "./books.js";
import { Pool, type Selection } from "./claims.js";
import { mayMove } from "./classes.js";
import { Court } from "./court.js";
import { confirm } from "./dealings.js";
import { Table } from "./draw.js";
import { signedBy } from "./ed25519.js";
import { Discrepancy, Stray, demand, demandFit, within } from "./errors.js";
import { checkFields } from "./fields.js";
import { greatest, hex, same } from "./frame.js";
import * as hashes from "./hashes.js";
import { mayPost, signingKey } from "./keys.js";
import { checkVersion } from "./limits.js";
import { notedClaims } from "./notes.js";
import { checkProof, isWide } from "./openings.js";
import { carryOut, checkSignedOrder, recall } from "./orders.js";
import { Owners, checkEnrolment, checkOwnerOrder } from "./owners.js";
import { Instructions, checkInstruction } from "./payees.js";
import { endBars } from "./quota.js";
import { ripen, stretchDelays } from "./recovery.js";
import { join } from "./rosters.js";
import { checkBallot as checkOldBallot } from "./rules2/ballots.js";
import { Court as OldCourt } from "./rules2/court.js";
import { CloseOut } from "./rules4/closeout.js";
import { chargeAnyOutage } from "./rules4/outages.js";
import { checkRuling } from "./rulings.js";
import { Sealed } from "./sealed.js";
import type { Span } from "./service.js";
import { Shares } from "./shares.js";
import { snapshotOf } from "./snapshot.js";
import { countsOf } from "./summary.js";
import { Surprise } from "./surprise.js";
import { Telling } from "./telling.js";
import { openAgain, upgradeInPlace } from "./upgrade.js";
import { headOf, rowsOf } from "./weight-tree.js";

/** The last version that changed what hosts must do. */
const HOST_RULES = 3;

export type AnyCourt = Court | OldCourt;

/** All that follows from an epoch's entries. */
export interface Recount {
  epoch: pb.Epoch;
  facts: pb.Fact[];
  hosts: pb.HostRecord[];
  after: pb.Checkpoint;
}

type Stage =
  | { phase: "waiting" | "challenge" }
  | { phase: "work"; lost: bigint; sealAt: bigint; telling: Telling }
  | { phase: "sealed"; seal: pb.Seal; selection: Selection }
  | { phase: "court"; court: AnyCourt };

export class Replay {
  /** Set by the entry that settles the epoch. */
  result?: Recount;
  /** Names the first stray command. */
  stray?: string;
  stage: Stage = { phase: "waiting" };
  /** Set while the upgrade to rules 5 has the epoch stopped. */
  closeOut?: CloseOut;
  readonly summary: pb.Epoch;
  private readonly table: Table;
  readonly pool: Pool;
  readonly shares: Shares;
  readonly surprise: Surprise;
  private owners: Owners;
  private readonly instructions: Instructions;
  /** The challenge of each attempt so far, in hex. */
  private readonly challenges = new Set<string>();
  /** The version of the batch being applied, which its commands' forms and signatures follow. */
  private version = 1;
  /** That batch's keeper. */
  private keeper = 0n;

  /** `briefHashes` are those that the export states, by host in hex. Only with them may openings be pruned. */
  constructor(
    readonly books: Books,
    private readonly briefHashes?: ReadonlyMap<string, Uint8Array>,
  ) {
    this.summary = create(pb.EpochSchema, {
      number: books.epoch,
      firstFact: books.start.factCount,
      carriedEpochs: books.origin.carriedEpochs,
    });
    this.table = new Table(books.start.accounts.filter((account) => account.weight > 0n));
    demand(books.rules >= 5 || this.table.total > 0n, "the weight table is empty");
    this.surprise = new Surprise(books);
    this.instructions = new Instructions(books);
    this.pool = new Pool(books);
    this.shares = new Shares(books);
    this.owners = new Owners(books, this.pool);
    this.beginIfDue();
  }

  apply(entry: pb.Entry): void {
    const { index, stamp, batch = create(pb.BatchSchema) } = entry;
    const { books } = this;
    demand(!this.result, "it comes after the settlement");
    demand(index > books.index, `it follows entry ${books.index}`);
    demand(stamp >= books.now, "its stamp goes back");
    this.version = batch.version || 1;
    this.keeper = batch.keeper;
    checkVersion(`entry ${index}`, this.version);
    checkFields(this.version, pb.EntrySchema, entry);
    checkBatch(books, batch, this.closeOut !== undefined);
    upgradeInPlace(this, this.version, index, stamp);
    const since = books.now;
    books.index = index;
    books.now = stamp;
    if (this.version >= 5 && books.rules === 4) this.closeOut ??= this.stop();
    else this.advance(since);
    endBars(books, since);
    stretchDelays(books, since);
    ripen(books, books);
    const commands = batch.commands.map(({ kind }, i) => ({ kind, i, last: kind.case === "ballot" }));
    if (books.rules >= 3) commands.sort((a, b) => Number(a.last) - Number(b.last));
    for (const { kind, i } of commands) within(`command ${i} (${kind.case})`, () => this.runPastStray(kind));
    books.addSigners();
    const court = this.stage.phase === "court" ? this.stage.court : undefined;
    if (court instanceof Court) court.endEntry();
    if (this.closeOut) return this.upgradeToRules5(this.closeOut);
    if (books.rules >= 5) this.hear(batch);
    if (court?.canSettle) this.finish(court);
  }

  /** Takes a batch's heartbeats, and moves the service clock. */
  private hear({ keeper, commands }: pb.Batch): void {
    const { clock } = this.books;
    if (this.stage.phase === "waiting") return;
    const heartbeats = commands.flatMap(({ kind }) => (kind.case === "heartbeat" ? kind.value : []));
    for (const heartbeat of heartbeats) this.noteTelling(keeper, heartbeat);
    const counted = heartbeats.filter((heartbeat) => clock.hear(keeper, heartbeat));
    if (counted.length === 0) return;
    for (const run of clock.servedRuns()) {
      if (clock.open.length === 0) return;
      if (run.since > clock.servedUntil) this.noteOutage({ since: clock.servedUntil, until: run.since });
      if (this.stage.phase === "challenge") return;
      clock.servedUntil = run.until;
      if (this.stage.phase !== "work") continue;
      this.summary.sealAt = clock.seal.due;
      if (run.until >= clock.seal.due) this.freeze();
    }
  }

  private noteTelling(keeper: bigint, heartbeat: pb.Heartbeat): void {
    const { books, stage, summary } = this;
    if (stage.phase !== "work" || !books.isKeeper(keeper)) return;
    if (heartbeat.told === stage.telling.challengeAt) books.clock.told.add(keeper);
    if (summary.toldAfterMs > 0) return;
    const lateMs = stage.telling.hear(keeper, heartbeat);
    summary.toldAfterMs += Number(lateMs);
    summary.workAt += lateMs;
    summary.sealAt += lateMs;
    books.clock.seal.due += lateMs;
  }

  private noteOutage(outage: Span): void {
    const { clock } = this.books;
    const working = this.stage.phase === "work";
    if (working && clock.spoilsWork(outage, this.summary.workAt)) {
      clock.restarts++;
      this.restartWork();
    } else clock.makeUpFor(outage, this.summary.workAt);
  }

  /** Whether the batch's commands are refused, because the epoch is stopped or the rules have moved past its version. */
  private get outdated(): boolean {
    return this.closeOut !== undefined || (this.books.rules >= 3 && this.version < 3);
  }

  private stop(): CloseOut {
    const { books, stage } = this;
    return new CloseOut(books, stage.phase === "court" && stage.court instanceof Court ? stage.court : undefined);
  }

  /** Ends a stopped epoch, once a majority's closings agree. */
  private upgradeToRules5(closeOut: CloseOut): void {
    const { books, summary } = this;
    const { agreed, court } = closeOut;
    if (!agreed) return;
    for (const part of agreed) recall(books, part, books.index);
    closeOut.giveUpTheRest();
    books.forgetCarries();
    if (court) return this.finish(court);

    if (this.stage.phase !== "waiting") this.restartWork();
    this.closeOut = undefined;
    this.owners = new Owners(books, this.pool);
    summary.upgradedAt = books.now;
    summary.dutiesExcused = false;
    openAgain(books);
    this.enter({ phase: "waiting" });
    this.beginIfDue();
  }

  private advance(lastStamp: bigint): void {
    const { stage, books } = this;
    if (books.rules < 5) chargeAnyOutage(this, lastStamp);
    if (stage.phase === "waiting") this.beginIfDue(lastStamp && greatest(lastStamp, books.timetable.dueAt));
    if (this.stage.phase !== "waiting") books.clock.servedUntil ||= books.now;
    if (stage.phase === "court") stage.court.advance();
    if (stage.phase !== "work" || books.rules >= 5) return;
    if (stage.lost > books.params.workMs / 4n) this.restartWork();
    else if (books.now >= stage.sealAt) this.freeze();
  }

  private enter(stage: Stage): void {
    this.stage = stage;
    this.shares.clear();
  }

  private beginIfDue(servedUntil = this.books.now): void {
    const { onHold, now, timetable, clock } = this.books;
    if (!onHold && this.books.params.surprise) return this.surprise.start();
    if (onHold || now < timetable.dueAt) return;
    clock.servedUntil = servedUntil;
    this.enter({ phase: "challenge" });
  }

  private restartWork(): void {
    this.pool.refundAll();
    this.books.clock.seal.due = 0n;
    this.summary.attempt++;
    this.summary.workAt = 0n;
    this.summary.toldAfterMs = 0;
    this.summary.wideOpenings = false;
    this.enter({ phase: "challenge" });
  }

  private freeze(): void {
    const { books, summary, table } = this;
    const selection = this.pool.select();
    const seal = snapshotOf(books, table, selection, summary);
    summary.sealedAt = books.now;
    this.enter({ phase: "sealed", seal, selection });
  }

  /** From version 5 a batch is signed, so a stray command names its keeper, and the recount goes on. */
  private runPastStray(kind: pb.Command["kind"]): void {
    try {
      this.run(kind);
    } catch (error) {
      if (!(error instanceof Stray) || this.version < 5) throw error;
      this.stray ??= `entry ${this.books.index}: keeper ${this.keeper} logged a stray command (${kind.case}): ${error.message}`;
    }
  }

  private run(kind: pb.Command["kind"]): void {
    switch (kind.case) {
      case "claim":
        return this.claim(kind.value);
      case "notes":
        return this.notes(kind.value);
      case "opening":
        return this.opening(kind.value);
      case "ballot":
        return this.ballot(kind.value);
      case "ruling":
        return this.ruling(kind.value);
      case "call":
        return this.call(kind.value);
      case "join":
        return this.join(kind.value);
      case "confirmation":
        return confirm(this.books, kind.value);
      case "backlog":
        return this.backlog(kind.value);
      case "heartbeat":
        demand(this.version >= 5, `version ${this.version} has no heartbeat`);
        return demand(0n <= kind.value.since && kind.value.since <= kind.value.until, "its span is malformed");
      case "backup":
        demand(this.version >= 5, `version ${this.version} has no backup`);
        return this.outdated ? undefined : this.books.backups.hear(kind.value);
      case "closing":
        demand(this.version >= 5, `version ${this.version} has no closing`);
        return this.closeOut?.close(kind.value);
      case "share":
        return this.share(kind.value);
      case "order":
        return this.order(kind.value);
      case "goodbye":
        return this.goodbye(kind.value);
      case "ownerOrder":
        return this.ownerOrder(kind.value);
      case "instruction":
        checkInstruction(this.books.networkId, kind.value);
        return this.outdated ? undefined : this.instructions.follow(kind.value);
      case "enrolment":
        checkEnrolment(this.books.networkId, kind.value);
        return this.outdated ? undefined : this.owners.enrol(kind.value);
      case "readiness":
        return this.outdated ? undefined : this.books.activation.hear(kind.value);
      case undefined:
        throw new Discrepancy("it is of no known kind");
    }
  }

  private claim(claim: pb.Claim): void {
    const { books } = this;
    this.demandSigned(claim.host, hashes.claimHash(books.networkId, claim), claim);
    if (claim.epoch < books.epoch || this.outdated) return;
    demandFit(
      claim.epoch === books.epoch && this.challenges.has(hex(claim.challenge)),
      "the log never made its challenge",
    );
    const inTime = this.stage.phase === "work" && same(claim.challenge, this.summary.challenge);
    if (inTime && mayPost(books, claim.host, claim)) this.pool.post(claim, this.summary);
  }

  private notes(notes: pb.Notes): void {
    const { books, summary, pool } = this;
    const { keeper, epoch, challenge, sealAt } = notes;
    const claims = notedClaims(notes);
    for (const claim of claims) this.demandSigned(claim.host, hashes.claimHash(books.networkId, claim), claim);
    const current = this.stage.phase === "work" && epoch === books.epoch && same(challenge, summary.challenge);
    const earliest = greatest(summary.workAt + books.params.workMs, pool.noted.get(keeper) ?? 0n);
    if (!current || !books.isKeeper(keeper) || sealAt < earliest || sealAt > summary.sealAt) return;
    pool.noted.set(keeper, sealAt);
    for (const claim of claims) if (mayPost(books, claim.host, claim)) pool.note(claim, summary, keeper, sealAt);
  }

  private opening(opening: pb.Opening): void {
    this.demandSigned(opening.host, hashes.openingHash(this.books.networkId, opening), opening);
    checkProof(this.books, this.version, opening, this.briefHashes !== undefined);
    this.inCourt(opening.epoch, (court) => {
      demandFit(court instanceof OldCourt || isWide(opening) === this.summary.wideOpenings, "it is in another layout");
      if (mayPost(this.books, opening.host, opening)) court.open(opening);
    });
  }

  private ballot(ballot: pb.Ballot): void {
    const hash = hashes.ballotHash(this.books.networkId, ballot);
    this.demandSigned(ballot.validator, hash, ballot);
    if (this.version < 3) checkOldBallot(this.version, ballot);
    else checkBallot(ballot);
    this.inCourt(ballot.epoch, (court) => {
      if (mayPost(this.books, ballot.validator, ballot)) court.cast(ballot, hash, this.keeper);
    });
  }

  private ruling(ruling: pb.Ruling): void {
    if (this.version < 3) demand(ruling.clean.length === 0, "it has a field of a later version");
    else checkRuling(ruling);
    (this.closeOut ?? this.courtOf(ruling.epoch))?.rule(ruling);
  }

  private call(call: pb.Call): void {
    demand(this.version >= 3, `version ${this.version} has no call`);
    const court = this.courtOf(call.epoch);
    if (court instanceof Court) court.call(call);
  }

  private backlog({ epoch, keeper }: pb.Backlog): void {
    demand(this.version === 4, `version ${this.version} has no backlog`);
    if (this.books.isKeeper(keeper)) this.courtOf(epoch)?.sealed.stamped?.noteBacklog();
  }

  private goodbye(goodbye: pb.Goodbye): void {
    const { books } = this;
    const { epoch, host } = goodbye;
    demand(this.version > 1, "version 1 has no goodbye");
    this.demandSigned(host, hashes.goodbyeHash(books.networkId, goodbye), goodbye);
    const account = books.accounts.get(hex(host));
    const claim = this.pool.claimOf(host);
    const takesPart = account?.weight || account?.allowance || claim;
    const namesAllowance = books.funded.get(hex(host)) === goodbye.fundedIn;
    const replaces = books.rules >= 6 && (books.leaving.get(hex(host))?.moves || namesAllowance) && !goodbye.moves;
    demand(goodbye.moves || goodbye.to === "", "it names a class, and does not move");
    checkPause(goodbye);
    if (epoch !== books.epoch || this.outdated || !mayPost(books, host, goodbye)) return;
    if (goodbye.pauseUntil > 0n) pause(books, goodbye);
    else if (
      takesPart &&
      (!books.leaving.has(hex(host)) || replaces) &&
      (!goodbye.moves || mayMove(books, claim ?? account, goodbye.to))
    ) {
      books.leaving.set(hex(host), goodbye);
      books.funded.delete(hex(host));
    }
  }

  /** The court, if a command for the given epoch can count in it. */
  private courtOf(epoch: bigint): AnyCourt | undefined {
    const { stage, books, outdated } = this;
    return stage.phase === "court" && epoch === books.epoch && !outdated ? stage.court : undefined;
  }

  /** Runs a host's command that needs the seed, unless it is left over from an earlier epoch or version. */
  private inCourt(epoch: bigint, run: (court: AnyCourt) => void): void {
    if (epoch < this.books.epoch) return;
    demandFit(!this.closeOut, "the epoch is stopped");
    if (this.outdated) return;
    const court = this.courtOf(epoch);
    demandFit(court, `epoch ${epoch} has no seed yet`);
    run(court);
  }

  private order(order: pb.Order): void {
    const { books } = this;
    const { timetable, onHold: wasOnHold } = books;
    const [{ generation }, waiting] = [books.roster, this.stage.phase === "waiting"];
    checkSignedOrder(books, this.version, order);
    if (this.outdated || !carryOut(books, order, waiting ? books.epoch : books.epoch + 1n)) return;
    if (waiting && books.onHold !== wasOnHold) {
      if (books.params.surprise || (wasOnHold && timetable.dueAt < books.now)) this.forgetDueTime();
      this.beginIfDue();
    }
    if (order.atOnce) this.applyAtOnce(books.inForce(books.nextParams));
    this.noteKeepersSince(generation);
    if (this.stage.phase === "waiting") this.beginIfDue();
  }

  /** It also voids any draw. */
  private forgetDueTime(): void {
    this.surprise.drawAt = 0n;
    this.books.timetable.dueAt = 0n;
    this.shares.clear();
  }

  private join(command: pb.Join): void {
    demand(this.version >= 4, `version ${this.version} has no join`);
    const { generation } = this.books.roster;
    if (!this.outdated) join(this.books, command);
    this.noteKeepersSince(generation);
  }

  /** Drops what the keepers of a generation had begun, if they have been replaced. */
  private noteKeepersSince(generation: bigint): void {
    if (this.books.roster.generation === generation) return;
    this.books.backups.changeKeepers();
    this.shares.clear();
    if (this.stage.phase === "court") this.stage.court.changeKeepers();
  }

  private ownerOrder(order: pb.OwnerOrder): void {
    demand(this.version >= 3, `version ${this.version} has no owner's order`);
    demand(this.version >= 4 || order.seenIndex === 0n, "it has a field of version 4");
    checkOwnerOrder(this.books, order);
    if (!this.outdated) this.owners.carryOut(order, this.stage.phase === "work");
  }

  private applyAtOnce(params: pb.Params): void {
    const { books, stage } = this;
    if (stage.phase === "sealed" || stage.phase === "court") {
      const { validationMs, escalationMs } = books.timetable;
      const cuts =
        params.escalationMs < escalationMs || (stage.phase === "sealed" && params.validationMs < validationMs);
      const excusable = stage.phase === "sealed" ? this.summary : stage.court.sealed.deadlines;
      excusable.dutiesExcused ||= books.rules >= 4 && cuts;
      const { timetable, clock } = books;
      const window = clock.secondDeadline.due === 0n ? "validationMs" : "escalationMs";
      const hastens = books.rules < 6 || params[window] < timetable[window];
      timetable.shorten(params);
      if (stage.phase === "court" && hastens) stage.court.hasten();
      return;
    }
    const overlong =
      books.rules >= 4 && stage.phase === "waiting" && books.timetable.isOverAPeriodAfter(books.start.stamp);
    if (books.rules >= 3 && !overlong && same(hashes.paramsHash(params), hashes.paramsHash(books.params))) return;
    books.params = params;
    books.module = books.nextModule;
    books.timetable.adopt(params);
    books.timetable.dueAt = 0n;
    if (stage.phase === "waiting") this.forgetDueTime();
    if (stage.phase === "work") this.restartWork();
  }

  private shareOfDraw(share: pb.Share): void {
    const { books, surprise } = this;
    const underWay = this.stage.phase === "waiting" && surprise.drawAt !== 0n && share.attempt >= surprise.draw;
    if (this.outdated || share.epoch < books.epoch || (share.epoch === books.epoch && !underWay)) return;
    if (share.epoch > books.epoch || !surprise.expects(share)) return this.shares.addDissent(share);
    const signature = this.shares.add(share);
    if (!signature) return;
    this.shares.clear();
    if (!surprise.decide(signature)) return;
    books.clock.servedUntil = surprise.drawAt;
    this.enter({ phase: "challenge" });
  }

  private share(share: pb.Share): void {
    const { books, stage, summary } = this;
    if (share.purpose === pb.Purpose.MOMENT && this.version >= 5) return this.shareOfDraw(share);
    demand(share.purpose === pb.Purpose.CHALLENGE || share.purpose === pb.Purpose.SEED, "it has no purpose");
    if (this.outdated || this.isPast(share)) return;
    if (!this.isExpected(share)) return this.shares.addDissent(share);
    const signature = this.shares.add(share);
    if (!signature) return;
    if (stage.phase === "sealed") {
      stage.seal.seed = signature;
      stage.seal.id = hashes.sealId(books.networkId, stage.seal);
      const sealed = new Sealed(books, this.table, stage.seal, stage.selection, summary.dutiesExcused);
      this.enter({
        phase: "court",
        court: books.rules < 3 ? new OldCourt(sealed, this.briefHashes) : new Court(sealed),
      });
      return;
    }
    this.challenges.add(hex(signature));
    summary.challenge = signature;
    summary.workAt = books.now;
    summary.sealAt = greatest(books.now + books.params.workMs, books.timetable.graceEnd);
    books.timetable.beginWork(books.now);
    books.clock.windowAt = books.now;
    books.clock.told.clear();
    books.clock.seal.due = summary.sealAt;
    this.enter({ phase: "work", lost: 0n, sealAt: summary.sealAt, telling: new Telling(books, books.now) });
  }

  /** Whether a share is for a signature that is no longer needed. */
  private isPast({ epoch, attempt, purpose }: pb.Share): boolean {
    const { phase } = this.stage;
    if (epoch !== this.books.epoch) return epoch < this.books.epoch;
    if (attempt !== this.summary.attempt) return attempt < this.summary.attempt;
    return purpose === pb.Purpose.SEED ? phase === "court" : phase !== "waiting" && phase !== "challenge";
  }

  private isExpected({ epoch, attempt, purpose, stateHash }: pb.Share): boolean {
    const { books, stage } = this;
    if (epoch !== books.epoch || attempt !== this.summary.attempt) return false;
    if (purpose === pb.Purpose.CHALLENGE) return stage.phase === "challenge" && same(stateHash, books.startHash);
    return stage.phase === "sealed" && same(stateHash, hashes.snapshotHash(books.networkId, stage.seal));
  }

  private finish(court: AnyCourt): void {
    const { books, summary } = this;
    const { seal, deadlines } = court.sealed;
    const { seedAt, midpoint, deadline, secondDeadline, dutiesExcused, backloggedAt, closedOutAt } = deadlines;
    // Under rules 1 `seal_at` never moves, so every pace is the score.
    const settlement = court.settle(summary.sealAt - summary.workAt, summary.wideOpenings);
    const { hosts } = settlement;
    const epoch: pb.Epoch = {
      ...summary,
      ...{ seal, seedAt, midpoint, deadline, secondDeadline, dutiesExcused, backloggedAt, closedOutAt },
      ...settlement.summary,
      upgradeEpoch: books.activation.upgradeEpoch,
      draw: this.surprise.draw,
      drawAt: this.surprise.drawAt,
      phase: pb.Phase.SETTLED,
      revision: books.index,
      params: books.params,
      settledAt: books.now,
      counts: countsOf(court.sealed, hosts),
      holdEpoch: books.holdEpoch,
      ...(books.rules > 1 && { rules: Math.min(books.rules, HOST_RULES), dueAt: books.timetable.dueAt }),
      ...(books.rules > HOST_RULES && { version: books.rules }),
      ...(books.rules >= 5 && { servedUntil: books.clock.servedUntil, outageMs: books.clock.outageMs }),
    };
    if (books.rules < 5) books.forgetCarries();
    if (this.closeOut) books.rules = 5;
    const after = books.close(settlement.origins);
    if (books.rules >= 7) epoch.weights = headOf(books, rowsOf(hosts, after), after);
    this.result = { epoch, facts: books.facts, hosts, after };
  }

  private demandSigned(first: Uint8Array, hash: Uint8Array, message: Pick<pb.Claim, "signer" | "signature">): void {
    const key = signingKey(this.version, first, message);
    demand(signedBy(this.version, key, hash, message.signature), `it is not signed by ${hex(key)}`);
  }
}
