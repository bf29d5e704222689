# The examples took one keeper's word of an order

**Found by** a tester, which is a model, with a mock in front of one keeper of four.

**How it showed.** The manual points to `confirm` in `examples/keepers.ts` for paying only once enough keepers answer alike. A debit tool built on it would have paid a row that was left out in 11 of 32 runs. `credit.js` reported a refusal of a credit that had counted in 4 of 32.

**Cause.** `confirm` counted successes and compared nothing. The short rows, and any refusal, were the first keeper's.

**Fix.** `confirm` takes the order, and returns the short rows that enough keepers name alike. A refusal takes two.

**Test.** `TestTheExamplesTakeNoOneKeepersWordOfAnOrder`, which fails without the fix.

**Cost.** A refused order is sent to every keeper. The example's "already credited" is still the first keeper's word, and its comment says so.
