// Tests whether a product of BLS12-381 pairings is 1. The curve library decodes points and finds their lines. Its own
// test first builds tables, which cost a browser several times a whole proof: journal/a-proof-in-the-browser.md.
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { at } from "./frame.js";

const { Fp, Fp2 } = bls12_381.fields;
type Pair = [typeof bls12_381.G1.Point.BASE, typeof bls12_381.G2.Point.BASE];

/** An element of Fp12: its coefficients as a polynomial in w, where w^6 = 1 + i, and so w^12 = 2w^6 - 2. */
type Element = bigint[];
const [DEGREE, HALF] = [12, 6];
const zeros = (length: number): bigint[] => new Array<bigint>(length).fill(0n);
const ONE: Element = [1n, ...zeros(DEGREE - 1)];

/** The bits of the curve's parameter x, after the first and without its sign. */
const X_BITS = [...0xd201000000010000n.toString(2).slice(1)];

/** A sum of terms c * w^power, for c in Fp2 and powers under 6. */
function elementOf(...terms: [power: number, c: typeof Fp2.ONE][]): Element {
  const element = zeros(DEGREE);
  for (const [power, { c0, c1 }] of terms) [element[power], element[power + HALF]] = [c0 - c1, c1];
  return element;
}

/** Coefficients may be left negative. */
function reduce(product: bigint[]): Element {
  for (let k = product.length - 1; k >= DEGREE; k--) {
    const twice = 2n * product[k]!;
    product[k - HALF]! += twice;
    product[k - DEGREE]! -= twice;
  }
  return product.slice(0, DEGREE).map((c) => c % Fp.ORDER);
}

/** It is faster if `b` is sparse. */
function times(a: Element, b: Element): Element {
  const product = zeros(2 * DEGREE - 1);
  for (let j = 0; j < DEGREE; j++) if (b[j]) for (let i = 0; i < DEGREE; i++) product[i + j]! += a[i]! * b[j]!;
  return reduce(product);
}

function square(a: Element): Element {
  const product = zeros(2 * DEGREE - 1);
  for (let i = 0; i < DEGREE; i++) {
    const twice = 2n * a[i]!;
    product[2 * i]! += a[i]! * a[i]!;
    for (let j = i + 1; j < DEGREE; j++) product[i + j]! += twice * a[j]!;
  }
  return reduce(product);
}

// The final exponent takes all of Fp6 to 1, so what follows is right up to a factor in Fp6.

/** a times its conjugate is in Fp6. */
const inverse = (a: Element) => a.map((c, k) => (k % 2 ? -c : c));

const toTheX = (a: Element) =>
  inverse(X_BITS.reduce((power, bit) => (bit === "1" ? times(square(power), a) : square(power)), a));

const W_TO_THE_P = elementOf([1, Fp2.pow({ c0: 1n, c1: 1n }, (Fp.ORDER - 1n) / 6n)]);

const toTheP = (a: Element) =>
  a.reduceRight((sum: Element, c) => times(sum, W_TO_THE_P).map((s, k) => (k === 0 ? s + c : s)), zeros(DEGREE));

function millerLoop(pairs: Pair[]): Element {
  const walks = pairs.map(([p, q]) => ({ ...p.toAffine(), steps: bls12_381.utils.calcPairingPrecomputes(q) }));
  let f = ONE;
  for (const step of at(walks, 0).steps.keys()) {
    f = square(f);
    for (const { x, y, steps } of walks)
      for (const [c, cx, cy] of at(steps, step))
        f = times(f, elementOf([0, c], [2, Fp2.mul(cx, x)], [3, Fp2.mul(cy, y)]));
  }
  return f;
}

/** Each point must be in its subgroup. One at infinity is refused. */
export function pairingsCancel(...pairs: Pair[]): boolean {
  if (pairs.flat().some((point) => point.is0())) return false;
  // Three times the final exponent is (p^6 - 1)(p^2 + 1)((x - 1)^2 (x + p)(x^2 + p^2 - 1) + 3).
  const f = millerLoop(pairs);
  const g = times(toTheP(toTheP(f)), f);
  const toTheXLess1 = (a: Element) => times(toTheX(a), inverse(a));
  const a = toTheXLess1(toTheXLess1(g));
  const b = times(toTheX(a), toTheP(a));
  const c = times(times(toTheX(toTheX(b)), toTheP(toTheP(b))), inverse(b));
  const result = times(c, times(square(g), g));
  // The first factor takes just the units of Fp6 to 1, and those have no odd power of w.
  return result.some((c) => c !== 0n) && result.every((c, k) => k % 2 === 0 || c === 0n);
}
