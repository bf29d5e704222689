# An export gave up though two keepers answered

**Found by** a model tester, with three real keepers of five paused.

**How it showed.** 4 and 2 of 60 runs of `assay export` exited with 3, after 66 s.

**Cause.** A stream is not hedged, so each keeper that hangs takes its whole time limit. The call's patience ended before the sound keepers had a turn.

**Fix.** An export goes on while the keeper that is next has not been tried. A stream of facts already goes on for ever. Relays can be many, so patience still bounds the search among them.

**Cost.** If all keepers hang, the command waits for each before it fails.

**Test.** `TestAnExportGetsPastAllKeepersThatHang` fails without the fix.
