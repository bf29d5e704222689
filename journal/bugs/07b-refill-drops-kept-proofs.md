# A refill dropped proofs that were within retention

**Found by** a model's independent test of the keepers' storage.

**How it showed.** One keeper kept 2 epochs' openings and the others 48. It led while their disks were replaced by the book, and they came back with 2.

**Cause.** A refill asked only the leader, and took a missing file for a pruned one. Without `.openings`, nothing gathered the proofs later.

**Fix.** The refill still asks one keeper, so that the log need not wait. Afterwards, and after every start, the keeper asks all others for each epoch within its own retention that it lacks. It is ready once it has them, or every keeper has said that it has none. Until an epoch's openings have come, its loose copies of that epoch's proofs are kept.

**Test.** `TestARefillTakesOpeningsFromWhoeverKeepsThemLongest`.

**Cost.** A keeper whose `--keep-openings` is raised while another is down stays unready until that one returns or is removed.
