// The hash of each signed message and each piece of state.
import { create } from "@bufbuild/protobuf";
import * as pb from "../gen/assay/v1/record_pb.js";
import { EMPTY, H, list, optional } from "./frame.js";
import { more, whole } from "./more.js";

type Bytes = Uint8Array;

export { networkId } from "./network.js";

export function claimHash(network: Bytes, c: pb.Claim): Bytes {
  return H("claim", network, c.epoch, c.challenge, c.host, c.score, c.root, more([pb.ClaimSchema, [c]]));
}

export function openingHash(network: Bytes, o: pb.Opening): Bytes {
  return H("opening", network, o.epoch, o.sealId, o.host, o.score, o.root);
}

export function ballotHash(network: Bytes, b: pb.Ballot): Bytes {
  const seat = [b.seat?.offset ?? 0, b.seat?.weight ?? 0];
  if (b.votes.length > 0)
    return H("votes", network, b.epoch, b.round, b.sealId, b.validator, seat, b.briefsHash, b.votes);
  const votes = [b.claims, b.choices, b.checks].map((items) => [items.length, ...items]);
  return H("ballot", network, b.epoch, b.round, b.sealId, b.validator, seat, ...votes, optional(b.briefsHash));
}

/** One hash of a ballot's briefs, or under rules 2 of its votes' brief hashes. */
export function briefsHash(briefs: readonly Bytes[]): Bytes {
  return H("briefs", Buffer.concat(briefs));
}

export function goodbyeHash(network: Bytes, g: pb.Goodbye): Bytes {
  return H("goodbye", network, g.epoch, g.host, more([pb.GoodbyeSchema, [g]]));
}

export function receiptHash(network: Bytes, r: pb.Receipt): Bytes {
  return H("receipt", network, r.epoch, r.ballotHash, r.index, r.stamp, r.fates.length, r.fates);
}

export function orderContent(o: pb.Order): Bytes {
  const transfers = list(o.transfers, (t) => [t.host, t.name, t.credit, t.debit]);
  const params = o.params ? paramsHash(o.params) : EMPTY;
  const roster = o.roster ? rosterHash(o.roster) : EMPTY;
  const hold = o.holdEpoch === undefined ? 0 : [1, o.holdEpoch];
  const whole = o.listHash.length > 0 ? [0, o.listHash] : [];
  const funds =
    o.deposit || (o.earnings && o.transfers.some(({ credit }) => credit > 0n)) ? [2, Number(o.deposit)] : [];
  return H(
    "order-content",
    transfers,
    params,
    roster,
    hold,
    optional(Number(o.atOnce)),
    optional(orderKeysHash(o)),
    whole,
    funds,
    o.recall ? [3, recallHash(o.recall)] : [],
    o.forgetBackup === undefined ? [] : [4, o.forgetBackup],
    more([pb.OrderSchema, [o]], [pb.TransferSchema, o.transfers]),
  );
}

function recallHash({ earnings, orders }: pb.Recall): Bytes {
  const past = orders.flatMap((o) => [o.id, o.contentHash, o.epoch, ...list(o.short, (place) => place)]);
  return H(
    "recall",
    list(earnings, (e) => [e.host, e.amount]),
    orders.length,
    past,
  );
}

const successorKeys = (r?: pb.Roster) => list(r?.successions ?? [], ({ key }) => key);

function orderKeysHash({ roster, paymentsKey }: pb.Order): Bytes {
  if (!roster?.successions.length && !paymentsKey) return EMPTY;
  return H("order-keys", successorKeys(roster), paymentsKey ? 1 : 0, paymentsKey ?? EMPTY);
}

export function successionHash(network: Bytes, n: number, key: Bytes): Bytes {
  return H("succession", network, n, key);
}

export function consentHash(network: Bytes, c: pb.Consent): Bytes {
  return H("consent", network, c.epoch, c.host, c.owner, more([pb.ConsentSchema, [c]]));
}

export function approvalHash(network: Bytes, c: pb.Consent): Bytes {
  return H("approval", consentHash(network, c), c.approver);
}

export function ownerOrderHash(network: Bytes, o: pb.OwnerOrder): Bytes {
  const consent = o.consent ? (o.consent.approver.length > 0 ? approvalHash : consentHash)(network, o.consent) : EMPTY;
  const allowance = [o.allowance === undefined ? 0 : 1, o.allowance ?? 0];
  return H(
    "owner-order",
    network,
    o.owner,
    o.nonce,
    o.epoch,
    o.machine,
    consent,
    o.name,
    o.newSigner,
    allowance,
    optional(o.seenIndex),
    more([pb.OwnerOrderSchema, [o]]),
  );
}

export function holdersHash({ roster, paymentsKey, accounts, orders }: pb.Checkpoint): Bytes {
  const ties = (a: pb.Account) => optional(a.owner, a.signer, a.allowance, a.nonce, a.lastOrder);
  const said = accounts.some((a) => a.earnings || ties(a).length) || orders.some((o) => o.short.length);
  if (!said && !roster?.successions.length && paymentsKey.length === 0) return EMPTY;
  const held = accounts.flatMap((a) => [a.earnings, ties(a).length ? 1 : 0, ...ties(a)]);
  const short = orders.flatMap((o) => list(o.short, (place) => place));
  return H("holders", successorKeys(roster), paymentsKey, held, short);
}

export function orderHash(network: Bytes, o: pb.Order): Bytes {
  const since4 = optional(
    o.seenIndex,
    Number(o.earnings) + 2 * Number(o.deposit) + 4 * Number(o.namesMachines),
    ...list(o.leaveOut, (place) => place),
    ...optional(o.setsParams),
  );
  return H(
    "order",
    network,
    o.id,
    o.epoch,
    orderContent(o),
    optional(o.replacesParams, ...optional(Number(o.skipShort), ...since4)),
  );
}

export function inForceHash(network: Bytes, r: pb.Roster): Bytes {
  const keys = list(r.successions, ({ key }) => [key]);
  return H("in-force", network, rosterHash(r), keys, r.inForce?.nextGeneration ?? 0n);
}

export function orderedRosterHash(network: Bytes, r: pb.Roster): Bytes {
  return H("ordered-roster", network, rosterHash(r));
}

/** What the keepers' group signs to make a challenge, a seed or the draw of a moment. */
export function shareMessage(network: Bytes, s: pb.Share): Bytes {
  return H(pb.Purpose[s.purpose].toLowerCase(), network, s.epoch, s.attempt, s.stateHash);
}

export function paramsHash(p: pb.Params): Bytes {
  const times = [p.workMs, p.validationMs, p.escalationMs];
  const prices = [p.fee, p.bondFixed, p.bondPerUnit, p.rewardPerUnit];
  const later = [...optional(p.periodMs), ...more([pb.ParamsSchema, [p]])];
  return H("params", p.puzzle, p.cost, p.minScore, p.maxClaims, times, prices, p.escalationSlots, later);
}

export function rosterHash(r: pb.Roster): Bytes {
  const keepers = list(r.keepers, (k) => [k.id, k.address, k.peerAddress, Buffer.concat([k.key, k.identity])]);
  const additions = more([pb.RosterSchema, [r]], [pb.KeeperSchema, r.keepers]);
  return H("roster", r.generation, keepers, r.commits.length, r.commits, additions);
}

export function checkpointHash(c: pb.Checkpoint): Bytes {
  const totals = c.totals ?? create(pb.TotalsSchema);
  const { params, carriedEpochs } = c.tableOrigin ?? create(pb.TableOriginSchema);
  const origin = [params ? paramsHash(params) : EMPTY, carriedEpochs];
  return H(
    "checkpoint",
    [c.previousHash, c.epoch, c.index, c.stamp],
    [paramsHash(c.params ?? create(pb.ParamsSchema)), rosterHash(c.roster ?? create(pb.RosterSchema)), c.holdEpoch],
    [totals.credited, totals.debited, totals.rewarded, totals.fees, totals.burnt],
    [c.factCount, c.factsHash],
    list(c.accounts, (a) => [a.key, a.name, a.balance, a.bond, a.weight, a.weightedEpoch]),
    list(c.orders, (o) => [o.id, o.contentHash, o.epoch]),
    c.version < 2
      ? []
      : [
          c.version,
          c.dueAt,
          ...origin,
          ...c.accounts.map((a) => a.unpaid),
          ...optional(holdersHash(c)),
          ...optional(cutoffsHash(c)),
        ],
    optional(c.nextRoster ? rosterHash(c.nextRoster) : EMPTY),
    optional(backupsHash(c)),
    more(
      [pb.CheckpointSchema, [c]],
      [pb.TotalsSchema, [totals]],
      [pb.TableOriginSchema, [c.tableOrigin]],
      [pb.AccountSchema, c.accounts],
      [pb.PastOrderSchema, c.orders],
    ),
  );
}

function backupsHash({ backups }: pb.Checkpoint): Bytes {
  const fields = list(backups, (b) => [b.id, b.keeper, b.index, b.stamp, b.epoch]);
  return backups.length > 0 ? H("backups", fields) : EMPTY;
}

function cutoffsHash({ cutoffs }: pb.Checkpoint): Bytes {
  return cutoffs.length > 0
    ? H(
        "cutoffs",
        list(cutoffs, (c) => [c.subject, c.epoch, c.index]),
      )
    : EMPTY;
}

export function claimsHash(claims: readonly pb.Claim[]): Bytes {
  const fields = list(claims, (c) => [c.host, c.score, c.root]);
  return H("claims", fields, more([pb.ClaimSchema, claims]));
}

export function snapshotHash(network: Bytes, s: pb.Seal): Bytes {
  const start = [s.epoch, s.attempt, s.checkpointHash, s.challenge, s.paramsHash];
  const frozen = [s.tableHash, s.totalWeight, s.claimsHash, s.claims, s.knownClaims];
  return H("snapshot", network, start, frozen, more([pb.SealSchema, [s]]));
}

export function sealId(network: Bytes, s: pb.Seal): Bytes {
  return H("seal", snapshotHash(network, s), s.seed);
}

export function factHash(network: Bytes, f: pb.Fact): Bytes {
  const claim = [f.host, f.claim, f.score, f.validSlots, f.invalidSlots];
  return H("fact", network, f.seq, f.epoch, f.outcome, f.basis, f.stamp, claim, f.digest, more([pb.FactSchema, [f]]));
}

export function chainFact(network: Bytes, chain: Bytes, f: pb.Fact): Bytes {
  return H("fact-chain", chain, factHash(network, f));
}

export function chainPayout(chain: Bytes, key: Bytes, p: pb.Payout): Bytes {
  const duty = [p.slotsOwed, p.slotsDone, p.offence, p.offenceClaim];
  const since3 = optional(p.pace, p.weight, p.backPay, ...optional(p.wrongVotes));
  const since2 = optional(p.earned, p.unpaid, Number(p.left), ...since3);
  const later = [...since2, ...more([pb.PayoutSchema, [p]])];
  return H("payout", chain, key, p.fee, p.reward, p.burnt, p.nextWeight, duty, p.balance, p.bond, later);
}

export function sealedClassesHash({ listHash, small, classes }: pb.Seal): Bytes {
  const others = list(classes, (c) => [c.name, c.paramsHash, c.claims, c.knownClaims, c.totalWeight, Number(c.small)]);
  return H("sealed-classes", listHash, Number(small), others);
}

export function instructionHash(network: Bytes, i: pb.Instruction): Bytes {
  return H("instruction", network, whole(pb.InstructionSchema, i));
}

export function enrolmentHash(network: Bytes, e: pb.Enrolment): Bytes {
  return H("enrolment", network, whole(pb.EnrolmentSchema, e));
}

export function appointmentHash(network: Bytes, key: Bytes): Bytes {
  return H("appointment", network, key);
}

export function countersignedHash(order: Bytes): Bytes {
  return H("countersignature", order);
}

export function recoveredHash(succession: Bytes): Bytes {
  return H("recovered", succession);
}

export function preparedHash(network: Bytes, r: pb.Roster, dealing?: pb.Dealing): Bytes {
  return H(
    "prepared",
    network,
    rosterHash(r),
    dealing ? whole(pb.DealingSchema, { ...dealing, escrows: [] } as pb.Dealing) : [],
  );
}
