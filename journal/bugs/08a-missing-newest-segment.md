# The log did not notice that its newest segment was gone

**Found by** the log's own design notes, which listed it as a limit. A model's independent test of the keepers' storage then showed it on a real keeper.

**How it showed.** A lone keeper took credits until its log had two segments, and was killed. With the second file deleted it started without a word, and an acknowledged credit was gone. Among several keepers the disk counted as an old copy, which uses up the one that the record bears.

**Cause.** Replay went from the checkpoint's segment to the highest number in the folder. A gap was an error, but nothing said where the run must end.

**Fix.** When a segment is full, the next is created durably, and then both marks in the full one's header get a bit that says "continued". Nothing is written to the new segment before that. A log that ends with a continued segment is damaged, and the error names the missing file. The keeper exits with code 1, and is refilled once its folder is moved aside.

`Open` sets the bit wherever it is lacking. That covers a stop in the middle of a roll, and the logs of earlier releases. It always writes the last but one segment's header again, since a failed sync leaves a lost mark readable.

**Options that lost.** A file that names the newest segment can go missing together with it. A closing record at the end of the full segment could be torn, in a segment that is allowed no torn tail.

**Tests.** `TestAMissingOrMisplacedSegmentIsAnError` used to leave out the last segment, and now covers it. `TestOpeningMarksEverySegmentThatHasASuccessor` starts from the released layout. Both fail without the fix.

**Cost.** One more sync for each 64 MiB of log, and three at a start. Earlier releases would take the new marks for damage, so the data folder's format is raised, and they refuse it first.
