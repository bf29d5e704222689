# The compiler compared a mask with zero wrongly

**Found by** a model that read wazero's source for [tuned code](../tuned-code.md) (amd64), and by another that ran the widened module fuzzer under qemu (arm64).

**How it showed.** At 89479f2f, `if (0 < (a & b))` takes the wrong arm in the compiler, for all eight ordering comparisons on amd64 and for six on arm64. On arm64 the four unsigned
ones are also wrong as `(a & b) > 0`. Both interpreters are right, so the trial and the second engine stood between this and a bond. It was not seen in a real module: compilers write such tests with `eqz` or `ne`.

**Cause.** For a branch on a comparison of an `and` with zero, wazero 1.12 uses the flags of the `and`. It does not turn the condition round if zero comes first, and on arm64 an `and` clears
the carry that a comparison with zero sets. The fuzzer had seldom put a zero, an `and` and an `if` together.

**Fix.** Where one operand of an ordering comparison may be an `and` and the other may be zero, the second gets an `or` with zero (`meter/branch.go`). The right output of no unit changes.

**What failed.** The first fix covered only zero on the left, which is all that amd64's source showed. Tuned code writes a `br_if` as an `if`, so for two commits, never released, the arm64 case reached more branches.

**Tests.** `TestAMaskComparedWithZeroIsNotMiscompiled` fails at 89479f2f on both processors. The random modules now hold such comparisons.

**Cost.** One instruction in each such comparison.
