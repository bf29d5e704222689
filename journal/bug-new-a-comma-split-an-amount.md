# A typed 2,500 credited 2

**Found by** a model's independent test of the operator's tools.

**How it showed.** Under the header `name,amount,note`, the row `b,2,500` credited 2, with 500 as its note. Weights and balances were read in the same way.

**Cause.** A comma in a number was caught only when the row grew wider than the header. A column that rows may leave empty hid it.

**Fix.** A row is in doubt if it is still whole, and has other figures, once two such cells are joined. It stands only if the other rows show that its cells are meant: one is not in doubt, and all have numbers in the same columns. So a column of invoice numbers passes, and a lone numeric note does not.

**A wrong guess.** One plain amount of four digits seemed proof that the typist groups no digits. But people mix `1000` and `2,500` in one file.

**Test.** `TestANumberThatItsCommaSplitsIsRefusedByLine`, for all three readers. The other CSV readers take only files that programs wrote.

**A second fix.** A model's independent test of this fix still credited 2 with `b,2,500 (March bonus)`, and with keys under `host`, since any such file was taken for the product's own. `b,1,00,000` credited 1. A remark and groups of two digits are now seen, and only a file with the column `epoch` is exempt.

**A third.** The next independent test found that one ordinary row let the remark or a decimal pass again, and that `500,12,101` was refused, though no country groups digits so. Both are mended. A hand-made file with the columns `epoch` and `host` is still taken for the product's own.

**A fourth.** That change let `b,2,500` pass beside `a,900,12 GPU hours`, which the next test found. A plain number and one with a remark now count as different.

**Cost.** An honest `b,2,500` needs a space after its comma, or quotes.
