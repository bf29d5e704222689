# Bug 20d: a subtotal was imported as a host

[Control totals](62-control-totals.md) have replaced this fix.

**Found by** a model's reading of the journal, which admitted it, and reproduced by an independent test.

**How it showed.** `a,100 / b,200 / Rack A,300 / c,50 / d,70` founded five hosts. In a file of credits the row is paid a second time.

**Cause.** Sums alone [would refuse most sheets of round numbers](../operator-input.md#totals-rows), so a lone subtotal needed a known word for "total".

**Fix.** A keyless row that adds up two or more just above it is also refused if its name is written unlike all of theirs: in having capitals, digits, spaces or letters.
Refusing sums that are too exact to be chance was rejected: among 4,000 hosts with weights near 1,000, some row nearly always is such a sum.

**No rule can do the rest.** In `a,100 / b,200 / c,300`, with more rows below, `c` is a host in one sheet and a subtotal in another, and the bytes are the same.

**Test.** `TestInitTakesNoSubtotalForAHost` in `cmd/assay`, and the table in `internal/operator/csvfile/subtotals_test.go`.

**Cost.** A real host that is such a sum, and is oddly named, must be moved or given its key.
