// The verifier's own test of pairings, beside the curve library's.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { hex } from "../src/frame.js";
import { pairingsCancel } from "../src/pairing.js";
import { Dice } from "./invent/cast.js";

const { G1, G2, fields } = bls12_381;
const { Fr, Fp12 } = fields;

test("pairings cancel exactly when their exponents do, as the library finds too", () => {
  const dice = new Dice(1);
  const scalar = () =>
    dice.pick([1n, Fr.ORDER - 1n, ...[0, 1, 2].map(() => Fr.create(BigInt(`0x${hex(dice.bytes())}`)))]);
  for (let trial = 0; trial < 24; trial++) {
    const [a, b, c] = [scalar(), scalar(), scalar()];
    const right = Fr.neg(Fr.div(Fr.mul(a, b), c));
    const d = trial % 2 ? right : dice.pick([Fr.neg(right), Fr.add(right, right)]);
    const pair = (x: bigint, y: bigint) => ({ g1: G1.Point.BASE.multiply(x), g2: G2.Point.BASE.multiply(y) });
    const [p, q] = [pair(a, b), pair(c, d)];
    assert.equal(pairingsCancel([p.g1, p.g2], [q.g1, q.g2]), d === right);
    assert.equal(Fp12.eql(bls12_381.pairingBatch([p, q]), Fp12.ONE), d === right);
    assert.equal(pairingsCancel([p.g1, p.g2]), false);
  }
});

test("a point at infinity cancels nothing", () => {
  assert.equal(pairingsCancel([G1.Point.ZERO, G2.Point.BASE]), false);
  assert.equal(pairingsCancel([G1.Point.BASE, G2.Point.ZERO]), false);
});
