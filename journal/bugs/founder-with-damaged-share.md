# A founder whose share and handover were both damaged did not start

**Found by** a model that read the fix for [a zeroed share](06-share-zeroed-after-a-crash.md).

**How it showed.** It exited at every start until both files were deleted. A keeper of any later roster fetched the handover from the others.

**Cause.** The first roster's share is read at the start, to catch a wrong key folder, and any failure but a missing file was fatal.

**Fix.** With a damaged handover it starts, unless it is the only keeper, and gets its share as any other does.

**Test.** `TestAFounderWhoseShareAndHandoverAreDamagedStarts`. `TestAZeroedShareIsMadeAgain` covers the fetch.

**Cost.** None.
