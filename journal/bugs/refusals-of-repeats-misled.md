# Two refusals of a repeat read as if nothing had been carried out

**Found by** a model's independent test of the fixes to orders and money.

**How it showed.** Both said only "a different order was carried out", which invites a new ID and a second debit. One was a repeat by key alone, after a refounding, of an order that was given by name; our own message had advised it. The other was a file of 10,001 rows whose bad last row had been deleted.

**Cause.** An order's content covers the names in its rows, and whether more rows follow a full part.

**Fix.** Both are still refused, and now say that the rows were carried out and how to repeat them. Taking the shorter file as a repeat would give a receipt that might lack rows which were paid.

**Tests.** `TestAfterARefoundingARepeatByAFormerNameIsSaidToBeCarriedOut` and `TestAFileThatHasGrownOrShrunkIsRefusedBeforeAnyRowMoves`. **Cost.** None.
