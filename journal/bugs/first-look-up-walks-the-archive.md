# After each start, the first look-up of an old epoch read every later one

**Found by** a model's independent test of the fixes to membership and the archive. It came with [the check of an epoch's history](04c-older-epochs-of-another-history.md), whose cost we had not timed.

**How it showed.** With 16 epochs of rules 3 and up to 4,000 hosts, the first `GetEpoch(1)` took 225 to 278 ms, against 4 ms before. That makes 5 minutes for a year, after every start. Each caller walked by itself, held a reader's turn meanwhile, and could not be stopped.

**Fix.** In `keeper/epochs/lineage.go` and `lineage_file.go`:

- The keeper walks back in the background, and all callers share each step.
- It saves the marks in `lineage` in its data folder. The file counts only once the log confirms one of its marks, which vouches for all before it. So a damaged or foreign file costs a walk and no wrong answer.
- A look-up that is over 256 epochs beyond the walk is refused as unavailable, and the client tries another keeper. That happens only during the first walk after an upgrade or a refill.

**Set aside.** Taking epochs at their word until the walk reaches them would bring the first bug back for those minutes.

**The year's benchmark** hung, because its copies of epoch 1 named the wrong epoch before. It also took the number of facts for fixed, though a claim that is accepted before it passes has two. And it wanted 100 lines from a history of 40 epochs.

**Tests.** `TestEpochsAreTracedToTheLogOnceAndNotAfterEachStart` and `TestALookUpLeavesALongWalkToTheBackground` count the files that are opened.

**Cost.** 16 bytes an epoch, written anew every 8 epochs. One core for the first walk.
