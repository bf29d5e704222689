# Small calls for a statement took a keeper past its memory

**Found by** a model tester, at 42241152.

**How it showed.** One connection's 3,000 calls for one line took a keeper from 166 to 3,080 MiB, under a limit of 1 GiB.

**Cause.** Each call copied all of the account's lines of the epoch. Its page kept them alive while it slept off its client's debt, with 32 KiB reserved. `ListOrders` read whole epochs too, and one refusal quoted a list of 2 MB as 120 MB.

**Fix.** Lines and orders are read one at a time, and only the page is kept. A call waits for its client's debt before it reads, and looks again once it has its turn. A page of the feed waits for signatures, so it reserves room.

**Cost.** A page still takes time for all of its account's lines in an epoch, which its client is charged for.

**Tests.** `TestAPageHoldsNoOtherLinesOfItsEpoch`.
