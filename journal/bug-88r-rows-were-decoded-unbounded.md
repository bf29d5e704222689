# An archive's rows were decoded with no bound

**Found by** a model, while it bounded other messages.

**How it showed.** By reading. In a unit test, a row of 2 MiB decodes to a million accounts.

**Cause.** A keeper decodes another's file to check it.

**Fix.** A row's structs may take 64 MiB and 16 times its size. A fixed bound would have called a large, sound checkpoint damaged.

**Cost.** One more pass over each row. The format lets a row have 512 MiB, so a faulty donor can still pass a small `--memory` with a very large row.

**Tests.** `TestARowOfEmptyAccountsIsNotDecodedButAnyNumberOfRealOnesFits`.
