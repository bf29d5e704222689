# Committee size and the odds

**Decision.** A committee has 128 slots and a quorum of 86, and a second one 512. The size is not what stops a large attacker: no quorum passes a claim until [all its samples are covered](cover.md), and only keepers' rulings make one false.

The sizes were chosen under rules 2, in which a quorum decided and keepers had [a veto](veto.md), and the figures below are for those rules. They were computed, not sampled. `assay odds` now gives [the odds of cover](cover-odds.md) first. A padder that leaves its unlucky claims unopened burns no bond, and [still earns far less](economics.md#choosing-the-amounts) than an honest host.

## The problem

All-to-all checking of 4,000 hosts takes 16 million checks an epoch. A committee cuts that in proportion to its size, and pays in two ways: an attacker may capture it, and silent hosts may leave it short of a quorum. Keys are cheap, so the chance that counts is that of capturing any one of many.

## Options

An attacker holds 49% and tries 10,000 claims. Separately, 30% of the weight is silent. The padded claim is overstated by 10%, and the bound on it includes the veto and a second committee of 512.

`assay odds --slots N --work-done 0.90909`

| slots | quorum | slots an epoch at 4,000 hosts | captures one | captures any | undecided | padded claim accepted, at most |
| --- | --- | --- | --- | --- | --- | --- |
| 32 | 22 | 128,000 | 0.019 | 100% | 36% | 8.9e-3 |
| 64 | 43 | 256,000 | 0.0025 | 100% | 26% | 1.2e-3 |
| **128** | **86** | 512,000 | 2.5e-5 | 22% | 21% | 1.6e-5 |
| 256 | 171 | 1,024,000 | 6.8e-9 | 6.8e-5 | 12% | 5.0e-6 |
| 384 | 257 | 1,536,000 | 1.0e-12 | 1.0e-8 | 8.6% | 5.0e-6 |
| 512 | 342 | 2,048,000 | 3.3e-16 | 3.3e-12 | 5.3% | 5.0e-6 |
| 1,024 | 683 | 4,096,000 | 2.3e-30 | 2.3e-26 | 1.0% | 5.0e-6 |

- **Votes alone at 128 are not safe.** The attacker captures a committee in one epoch out of five.
- **Votes alone at 384** would be safe enough, at three times the checking in every epoch, and would still leave one claim in twelve undecided at 30% silent. Escalation is needed at any size.
- **128 with a veto** adds 8 samples a claim for the keepers, 1/2048 of the committee's work. A captured committee cannot fail an honest claim, because failing takes a ruling. It passes a fake only if the spot check misses too.

The last column shows why 128 is the place to stop. The 128 samples themselves miss 10% of padding with chance 5.0e-6, whoever votes. At 64 slots capture is 240 times that floor, at 128 it is about twice the floor, and beyond that more slots buy next to nothing.

## What gets through

With a share `r` of the work done, a claim is accepted with chance at most `r^128 + capture * r^8`. Against half the weight `capture` is 6.3e-5, and the second committee adds too little to show.

| work done | every sample is real | bound against half the weight |
| --- | --- | --- |
| 99% | 0.276 | 0.276 |
| 95% | 1.4e-3 | 1.4e-3 |
| 90.9% (overstated by 10%) | 5.0e-6 | 3.4e-5 |
| 80% | 3.9e-13 | 1.1e-5 |
| 50% | 2.9e-39 | 2.4e-7 |
| none | 0 | 0 |

The figure that is easy to quote, five in a million for 10% of padding, is the first term alone. Against half the weight the bound is seven times that. Over 10,000 such claims it allows 0.34 acceptances an epoch. So "no fake passes" is a statement about odds for lightly padded claims, and exact only for claims with no work. What makes the attempt a loss is that the other 9,999 claims each did 91% of the work, earned nothing and burnt a bond.

## The second committee

The chance that silence alone leaves a claim undecided:

| silent | 128 slots | 512 slots |
| --- | --- | --- |
| 10% | 3.7e-13 | 5.1e-47 |
| 20% | 2.2e-4 | 8.5e-13 |
| 24% | 0.90% | 1.0e-6 |
| 30% | 21% | 5.3% |
| 33% | 48% | 44% |
| 40% | 94% | 99.9% |

Up to 24% silent, under 1% of claims wait for a deadline, so the 99th percentile does not. At 30% the second committee settles 95% of what reaches it. Beyond a third a larger committee is *worse*, since it reflects the silence more faithfully. That is why it is skipped there and the keepers compute the answer.

Redrawing among those who voted would always reach a quorum, and is unsafe. With 30% silent a 49% attacker holds 70% of the voters and captures 79% of committees.

## How the figures are computed

Package `odds` adds binomial terms in logarithms. It never takes one minus the other tail, which would round 3.3e-16 to noise. A test compares it with exact rational arithmetic to 1 part in 10^10.

The real draw is stratified, and the binomial is an upper bound on its tails ([draw.md](draw.md)). `capture_any` also takes committees to be independent of each other, which is nearly so but not proven. `capture_any_bound` is the union bound and needs no such assumption: 25% where `capture_any` is 22%.
