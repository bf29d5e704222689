# Escalation

> **Later:** The cartel's earnings below are from rules 1. [The tournament](economics.md) has played abstention again under rules 2.
>
> **Later:** Under rules 3 a second committee covers listed samples and has no quorum, and its size is fixed. [What silence costs](cover-measured.md#silence) was measured again.

**Decision.** A claim that is short of votes at the midpoint goes to a second committee of 512 slots, unless over a third of duties are undone. A quarter of a window later, keepers re-run whatever is still short.

## The problem

With 30% of the weight silent, 21% of honest claims miss 86 votes. They cannot go unpaid, or a cartel would take the next table by abstaining. Keepers can re-run any of them, but there are only five keepers, and a claim upheld that way rests on one keeper's word and no vote.

## How large a second committee

One epoch on the real rules, with log-normal weights (sigma 1.5) and 30% of the weight silent. Each size has its own seed.

    go test ./internal/lab/tournament -full -v -run LargerSecondCommittee

Counts are measured. Every voter answers every call, so the second round's checks are an upper bound; a claim that a validator checked in the first round is not counted again. Seconds are computed: re-runs times 698 ms, or 105 ms with AVX-512 ([puzzle.md](puzzle.md)), over the 40 cores of five keepers.

4,000 hosts, with about 327,000 checks in the first round:

| slots | undecided | resolved by the committee | validators' extra checks | keepers' samples | re-runs | seconds | with AVX-512 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 831 | 0% | 0 | 138,368 | 831 | 15 | 2.2 |
| 128 | 849 | 78.6% | 59,745 (+18%) | 55,296 | 182 | 3.2 | 0.5 |
| 256 | 870 | 89.9% | 115,764 (+35%) | 43,264 | 88 | 1.5 | 0.2 |
| **512** | 864 | **94.6%** | 207,859 (+64%) | 38,016 | 47 | 0.8 | 0.1 |
| 1,024 | 855 | 99.2% | 351,380 (+107%) | 32,896 | 7 | 0.1 | 0.02 |

100,000 hosts, with about 8.9 million:

| slots | undecided | resolved by the committee | validators' extra checks | keepers' samples | re-runs | seconds | with AVX-512 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none | 21,174 | 0% | 0 | 3,510,272 | 21,174 | 369 | 56 |
| 128 | 21,279 | 78.7% | 1,878,296 (+21%) | 1,380,864 | 4,538 | 79 | 12 |
| 256 | 21,346 | 88.2% | 3,748,692 (+42%) | 1,122,688 | 2,521 | 44 | 6.6 |
| **512** | 21,492 | **94.6%** | 7,472,563 (+84%) | 947,712 | 1,154 | 20 | 3.0 |
| 1,024 | 21,372 | 99.0% | 14,591,262 (+164%) | 826,624 | 208 | 3.6 | 0.5 |

Keepers' samples include the spot checks, 8 a claim. At 100,000 hosts those take 110 s (45 s with AVX-512) in every row, early in the window.

- **In total work, no second committee wins by far.** At 512 slots, validators do 370 checks for each one that keepers are spared. At 4,000 hosts, keepers alone would be done in 15 s.
- **Keepers' time does not grow with the network, and validators' does.** Re-runs start 150 s before the deadline. At 100,000 hosts with no second committee they take 369 s, so a fifth of the claims would finish up to 219 s late. Every other size fits.
- **512 is the smallest of these at which votes resolve over 90%.** That is the target, since it keeps acceptance on signed votes. On time alone 128 would do, for a quarter of the extra checks. 1,024 doubles them to save 16 s that nobody waits for.

So 512 is the default. It costs nothing in an epoch with no silence.

We expected uneven weights to pull the undecided count well below the binomial 852 (standard deviation 26), since the draw is stratified. They did not: the five runs gave 831 to 870. With equal weights it was 869, and the committee resolved 95.2%.

## Calling it at the midpoint

The first design called the second committee after the deadline and gave it half the escalation window, with re-runs after that. In production, 21% of honest claims would then wait past the deadline for a second round of checks, and 1% for 5 minutes more. Yet silent hosts are already plain at the midpoint, and validators are idle by then.

So the committee is called then, and votes in advance. The verdict is still `undecided`, at the deadline and no sooner, because late first-round votes may yet pass the claim. The resolution follows in the same log entry. In every run above, and at 30, 40, 60 and 100% silent, the epoch settles 1 ms after its deadline in record time; those tests give keepers and validators no running time. With real processes, `silent.toml` had a 99th percentile of 12.08 s for a 12 s window (one run on a busy machine, commit 428c9cc). We did not build the later call.

The price is second-round checks that are wasted when first-round votes were only slow. Hosts do first-round duties first, and reuse a check already made.

## Skipping it

With over a third silent, a larger committee is only more certain to fail, so it is not called. Turnout is counted on claims that are not false. Otherwise a cartel could abstain on honest claims, vote on its own fakes, and make turnout look healthy. In a test that went with those rules, 49% does that with 10 fakes beside one honest claim. Turnout is 96% over all claims and 51% on the honest one. With false claims counted, the committee was called and could not succeed.

A cartel can still force the skip, by opening many true claims just before the midpoint. That moves work to the keepers, as its abstaining would, and changes no outcome.

## The keepers' quarter-window wait

Re-running from the moment of the call would race the committee and spend the "none" row's 369 s on claims that it is about to resolve. Waiting for the deadline would add every re-run to the time that the slowest claims take. A quarter of a window gives each side 150 s: a mean voter at 100,000 hosts has 107 extra checks, or 75 core-seconds, and keepers have 20 s of work. The wait applies even when the committee is skipped, because slow first-round votes may still make the re-run needless. It ends at once if the claim is undecided and no committee can resolve it. We reasoned this fraction from the tables, and did not time others.

## Nothing piles up

An epoch settles only when every claim is closed, so none is carried over. Over 200 epochs of 20 hosts at 30% silent, the heap of the rules and their harness was 1,047,944 bytes after 20 epochs and 1,055,272 after 200. This covers the rules, not a whole keeper process. A cartel that abstains on all others' claims held exactly its 33, 45 or 49.9% of the weight in each of 50 epochs, and over 1,000 it earned a quarter of honest play.

The worst case is everyone silent: keepers re-run every claim, which at 100,000 hosts is 29 minutes (4.4 with AVX-512). The epoch still settles, late.
