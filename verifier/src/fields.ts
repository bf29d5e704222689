// Refuses fields that this verifier does not know. Passing over one could hide a rule that it lacks.
import type { DescField, DescMessage, Message } from "@bufbuild/protobuf";
import { isReflectList, isReflectMessage, reflect, type ReflectMessage } from "@bufbuild/protobuf/reflect";
import { BadInput, demand } from "./errors.js";
import { FIELDS_A_VERSION, FIRST_ADDITION } from "./more.js";

/** The first version that has additions. */
const ADDITIONS_VERSION = 5;

/** The numbers of the fields whose rules it has. The schema is generated, so it may well have others. */
const NUMBERS: Record<string, string> = {
  Absence: "1-5 70900",
  Account: "1-14 140 150 160 180-181 70600 70800",
  AddressKey: "1-4",
  Backlog: "1-2",
  Backup: "1-5 70100-70102",
  Ballot: "1-11 60",
  Ban: "1-4",
  Batch: "1-6",
  Call: "1-3",
  Checkpoint: "1-15 40 60-61 70 90 140 160-163 180 200-201 60001 70100-70101 70200 70300-70301 70900",
  Claim: "1-6 60 140 200",
  ClaimRecord: "1-19",
  Class: "1-3 1000",
  ClassEpoch: "1-10 70001",
  ClassWeight: "1-6",
  Closing: "1-5",
  Command: "1-9 60 70-71 80 90 180-181 200 70300 70400",
  Confirmation: "1-2",
  Consent: "1-4 80-81",
  Counts: "1-16 140",
  Cutoff: "1-3",
  Dealing: "1-3",
  EncryptedAddress: "1-3",
  Enrolment: "1-5 1000-1001 60001",
  Entry: "1-3",
  Epoch: "1-34 80 140 150-152 200-201 210 70001 70500",
  Escrow: "1-2",
  Fact: "1-11 140",
  Finding: "1-3",
  GoLive: "1-5",
  Goodbye: "1-3 60 140-141 150 60001",
  Grant: "1-5 60001 70001",
  Heartbeat: "1-4",
  Held: "1-2",
  HostRecord: "1-7 50 140",
  ImportRow: "1-3",
  Instruction: "1-6 1000 60001 70200",
  Join: "1-2",
  Keeper: "1-5",
  Lease: "1-2",
  ListedBackup: "1-2",
  MachineChange: "1-3",
  Network: "1-9 60",
  Notes: "1-5",
  Opening: "1-9 60",
  Order: "1-9 40 60-69 80 90 140-141 150 160-162 180-183 200 1060 60001 70001 70100 70200 70300 70800-70801 70900",
  OwnerOrder: "1-10 160 180-183 1060 70200",
  Params: "1-13 140-141 150-152 70900",
  PastOrder: "1-3 60 60001 70001-70002",
  Payee: "1-8 60001 70200-70201",
  Payout: "1-17 150-151 70600 70800",
  Readiness: "1-3",
  Recall: "1-2",
  RecalledEarnings: "1-2",
  Recovery: "1-5",
  RecoveryKey: "1-4 1000",
  RecoveryStep: "1-4 1000",
  RefusedVote: "1-3",
  Relay: "1-4",
  RelayList: "1-3 60",
  Roster: "1-4 60",
  Ruling: "1-10",
  Seal: "1-12 1040-1042",
  SealedClass: "1-6",
  Seat: "1-2",
  SecretCopy: "1-2",
  Shadow: "1-4",
  Share: "1-7",
  Spending: "1-2 60001",
  Succession: "1-3 1060-1061",
  TableOrigin: "1-2 150 70001",
  Token: "1-4",
  Totals: "1-5 170-174",
  Transfer: "1-4 180",
  Upgrade: "1-2",
  Usage: "1-3",
  WeightsHead: "1-7",
  Witness: "1-3",
};

const KNOWN = new Map(
  Object.entries(NUMBERS).map(([name, ranges]) => [name, new Set(ranges.split(" ").flatMap(expand))]),
);

function expand(range: string): number[] {
  const [first = 0, last = first] = range.split("-").map(Number);
  return Array.from({ length: last - first + 1 }, (_, i) => first + i);
}

export function isKnownField({ parent, number }: DescField): boolean {
  return KNOWN.get(parent.name)?.has(number) ?? false;
}

/** Checks a message of the given version, and all within it. */
export function checkFields(version: number, schema: DescMessage, message: Message): void {
  visitFields(reflect(schema, message), (field) => {
    if (!isKnownField(field)) throw unknownPart(nameOf(field));
    if (field.number >= FIRST_ADDITION)
      demand(
        version >= Math.max(ADDITIONS_VERSION, Math.floor(field.number / FIELDS_A_VERSION)),
        `version ${version} has no ${nameOf(field)}`,
      );
  });
}

export const nameOf = ({ parent, name }: DescField) => `${parent.name}.${name}`;

/** Visits each field that is set, at any depth. It throws for one that the schema lacks. */
export function visitFields(message: ReflectMessage, visit: (field: DescField) => void): void {
  const [unknown] = message.getUnknown() ?? [];
  if (unknown) throw unknownPart(`field ${unknown.no} of ${message.desc.name}`);
  for (const field of message.fields) {
    if (!message.isSet(field)) continue;
    visit(field);
    if (!field.message) continue;
    const value = message.get(field);
    for (const item of isReflectList(value) ? value : [value]) if (isReflectMessage(item)) visitFields(item, visit);
  }
}

function unknownPart(part: string): BadInput {
  return new BadInput(`it has ${part}, which this verifier does not know`);
}
