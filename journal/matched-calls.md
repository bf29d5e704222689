# Needless second committees, and shirking them

**Decision.** A keeper may call only as many claims in an epoch as one other keeper has wanted to. Shirking a second committee stays free, unless its claim is still not accepted at the second deadline.

## One keeper could call them all

A call counted on one keeper's word. A claim that has just been opened has 126 uncovered samples, and 64 slots check each. So a faulty keeper could add seven times the first round's samples to every host's work, and four times its votes to the log, in a calm epoch. [The list of ways to cheat](faulty-builds.md) had no guard for it.

| rule | what a faulty keeper can still call | verdict |
| --- | --- | --- |
| Only once 82 slots have voted, as honest keepers wait for | every claim, with 69% of its samples: 7 of 9 slots have voted on only 31% by then | Gains little. |
| Only after a sixteenth of the window | every claim, wherever the first round takes over 37 s | It also holds up every honest call that long. |
| Only the caller's stripe | every claim, for a fifth of its samples, and then nobody can call it for the rest | Takes four fifths of the help away. |
| Two keepers name the same claim | nothing | Each keeper orders its queue by its own stripe, so their lists differ. It needs state for each claim, and planners that agree. |
| Any call, once another keeper has called | nothing in a calm epoch, and everything on a bad day | The bad day is when it hurts. |
| **As many claims as another keeper has wanted** | nothing in a calm epoch, and as many again as the most eager honest keeper | Chosen: two integers for each keeper. |

The first five were weighed by arithmetic, and not built.

The first keeper to want a call only has its number noted. The second one's call goes through, and the first plans again anyway. We first meant to queue the unmatched claims in the ledger. But the audit and the judge take a claim to be called by the entry that names it, and a queued claim may no longer need its committee.

The earlier objection was that one slow keeper would get no help. It does: two others run any stripe that it leaves for a second.

**Cost.** In the planner's model (`shortOfTime` in `internal/keeper/checks`: three keepers, 100 hosts, 4 ms a sample) nothing changed:

| silent | claims called, with the rule and without | last claim final, with and without, s | if no committee answers, s |
| --- | --- | --- | --- |
| 15% | 36 | 1.74 | 3.15 |
| 25% | 74 | 1.89 | 7.53 |
| 30% | 93 | 2.21 | 9.77 |

That model's keepers are equally fast, which flatters the rule: with real ones, the second most eager sets the moment. Two fault tests on real processes that need a call still got one, of 12 and 14 claims. It was not timed at scale.

## Shirking

In the tournament every claim of a cartel is opened past the midpoint and called, and the cartel then casts no second vote (`TestNoStrategyEarnsMoreThanHonestPlay`, 16 hosts):

| cartel's weight | its pay today | if every timely call is owed | keepers' samples an epoch: honest, shirking |
| --- | --- | --- | --- |
| 34.5% | 100% | 85.9% | 32, 225 |
| 54.1% | 100% | 84.0% | 32, 1,028 |

So the cure works, and is one line. Nobody else lost pay either way, and no epoch was longer. We left it out for what it does to honest hosts.

- **Keepers race the committee on purpose,** so that both finish together. Most called claims are thus accepted before many honest slots have voted. To owe those is to have hosts run 64 copies of samples that are already covered, and keepers log the votes, on the very day that both are short of time.
- **It has been tried.** Rules 4 owed every timely call. A host that restarted when it was told that it could [was paid for 113 of 1,576 slots](bugs/21a-second-deadline.md), and the mend held each such epoch five minutes longer.
- **A faulty keeper would get a lever on pay.** It can still double the calls, and choose the claims.
- **Owing the slots of a claim that missed the first deadline** is the same on a smaller scale: the slot's own deadline is the second.

What a shirker saves is small. With a quarter of the weight silent and every claim called, a mean host checks 54 samples 64 times: 3.5 core-seconds of a 30-minute epoch at 1 ms a unit, outside the paid minute. And once shirking keeps a claim open to the second deadline, it does cost pay.
