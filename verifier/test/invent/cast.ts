// Made-up keepers and hosts, whose secret keys the tests hold.
import { createPrivateKey, sign } from "node:crypto";
import { create } from "@bufbuild/protobuf";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { RosterSchema, type Roster } from "../../gen/assay/v1/record_pb.js";
import { H, at, hex } from "../../src/frame.js";
import { SUITE, combine, threshold } from "../../src/bls.js";
import { jointKey, memberHash } from "../../src/joint.js";

const bls = bls12_381.shortSignatures;
const { Fr } = bls12_381.fields;

/** Seeded random choices. */
export class Dice {
  private throws = 0;

  constructor(private readonly seed: number) {}

  bytes(): Buffer {
    return H("dice", this.seed, this.throws++);
  }

  below(n: number): number {
    return this.bytes().readUInt32BE() % n;
  }

  oneIn(n: number): boolean {
    return this.below(n) === 0;
  }

  pick<T>(items: readonly T[]): T {
    return at(items, this.below(items.length));
  }

  /** One or two things. */
  some<T>(make: () => T): T[] {
    return Array.from({ length: 1 + this.below(2) }, make);
  }
}

export interface Signer {
  key: Uint8Array;
  sign(hash: Uint8Array): Uint8Array;
}

/** Its public key ends in 000, as an owner's does. */
const MARKED_SECRET = Buffer.from("1b00".padStart(64, "0"), "hex");

export function newSigner(dice: Dice, marked = false): Signer {
  const drawn = dice.bytes();
  const secret = marked ? MARKED_SECRET : drawn;
  const key = Buffer.from(ed25519.getPublicKey(secret));
  const jwk = { kty: "OKP", crv: "Ed25519", d: secret.toString("base64url"), x: key.toString("base64url") };
  const privateKey = createPrivateKey({ key: jwk, format: "jwk" });
  return { key, sign: (hash) => sign(null, hash, privateKey) };
}

/** A joint key, for which the last members sign. */
export function newJointSigner(dice: Dice, needed: number, size: number): Signer {
  const members = Array.from({ length: size }, () => newSigner(dice)).sort((a, b) => Buffer.compare(a.key, b.key));
  const keys = members.map((member) => member.key);
  const key = jointKey(needed, keys);
  const parts = (hash: Uint8Array) =>
    members.map((member, i) => Uint8Array.of(i, ...member.sign(memberHash(key, hash))));
  return { key, sign: (hash) => Buffer.concat([Uint8Array.of(needed, size), ...keys, ...parts(hash).slice(-needed)]) };
}

/** Keepers with shares of one secret. */
export class Group {
  readonly roster: Roster;
  /** Those of its keepers that no earlier group has. */
  readonly signers: Signer[] = [];
  private readonly coefficients: bigint[];

  constructor(
    dice: Dice,
    secret: bigint,
    generation: bigint,
    size: number,
    staying: Roster["keepers"] = [],
    firstId = generation,
  ) {
    const rest = Array.from({ length: threshold(size) - 1 }, () => Fr.create(BigInt(`0x${hex(dice.bytes())}`)));
    this.coefficients = [secret, ...rest];
    const keepers = Array.from({ length: size }, (_, i) => {
      const id = firstId + BigInt(i);
      return (
        staying.find((keeper) => keeper.id === id) ?? {
          id,
          address: `k${id}.example:1`,
          peerAddress: `k${id}.example:2`,
          key: this.newKeeper(dice).key,
          identity: Buffer.concat([dice.bytes(), dice.bytes()]),
        }
      );
    });
    const commits = this.coefficients.map((c) => bls.getPublicKey(Fr.toBytes(c)).toBytes());
    this.roster = create(RosterSchema, { generation, keepers, commits });
  }

  private newKeeper(dice: Dice): Signer {
    const signer = newSigner(dice);
    this.signers.push(signer);
    return signer;
  }

  signAsMajority(message: Uint8Array): Uint8Array {
    const signers = this.roster.keepers.slice(0, this.coefficients.length);
    return combine(new Map(signers.map(({ id }) => [id, this.partial(id, message)])));
  }

  /** Partials with one skew are on another polynomial with the same secret: none verifies, but they combine. */
  partial(keeper: bigint, message: Uint8Array, skew = 0n): Uint8Array {
    const share = Fr.add(
      this.coefficients.reduceRight((sum, c) => Fr.add(Fr.mul(sum, keeper), c)),
      skew * keeper,
    );
    return bls.sign(bls.hash(message, SUITE), Fr.toBytes(share)).toBytes();
  }
}
