# 150: promises were cut, and pages contradicted each other

**Found by** a model that compared the documents of versions 6 and 7. Its labels are used here.

**Cause.** The manual was cut to a limit of words, and some changes of version 7 left other pages as they were.

## Mended

- **Back in the manual:** a14 to a23, and the wait of an export in a24. For a16, a17, a20 and a22 a test or the guard was found again. The others were restored on a reading of the code, or of the earlier page.
- **Warnings that are back:** `assay keys payments` takes the right to debit from granted keys, and one owner can capture a class.
- **Contradictions:** d1, d2, d6, d7, d9 and d11 to d16. For d7 the program changed: `assay odds` assumes six keepers. The fixes of bugs 133 and 137 ended d3 and d4.

## Not mended

- The rest of a24, and a25 and a26, which are bounds on single calls, and details of the explorer and of commands.
- d8: a scenario has five keepers unless it says otherwise. d5 and d10 were not read again.
- Of the thirteen promises that the product itself weakened, a1 and a3 are mended by bugs 137 and 133. The others have yet to be weighed.
