# Computing the odds of cover

**Decision.** `assay odds` gives three figures for a padded claim: the exact chance with one committee, and with a second both a proven bound and a sampled estimate.

## The problem

Under rules 2 one line bounded the chance, because a committee was captured or not. Under rules 3 an attacker's slots cover some samples and not others, and neighbouring samples share 8 of their 9 slots. A claim with a share `r` of real work passes with chance `r^U`, where `U` counts the samples that the attacker does not cover. Its mean over all committees is wanted.

With one committee this is exact: walk round the ring, remembering who holds the last 8 slots. That is 256 states. A second committee would add the counts of 15 groups of 4 slots, which is 5^15 times as many.

## The options

Against 49.9% of the weight, with 40 of a second committee's 64 slots covering a sample:

| method | padded by 1% | 5% | 10% | 20% | 100% |
| --- | --- | --- | --- | --- | --- |
| **one committee, exact** | 0.314 | 3.61e-3 | 2.01e-5 | 2.4e-9 | 5.6e-19 |
| **with a second, sampled** (a million draws) | 0.325 | 4.36e-3 | 3.11e-5 | 7.5e-9 | 3.8e-21, which is wrong |
| **with a second, Finner's bound** | 0.325 | 4.56e-3 | 3.90e-5 | 2.9e-8 | 2.3e-11 |
| with a second, a bound by blocks of 16 samples | 0.326 | 4.51e-3 | 3.52e-5 | 1.8e-8 | over 1 |

We wanted one figure: a bound that shows the published 3.4e-5 at 10%. Neither bound does. The one by blocks keeps only the attacker's total in each run of 64 slots, and treats the two committees' cover as never overlapping. It comes closer, but needs a second walk and is useless for large padding, so it was dropped. Finner's inequality takes three lines and holds everywhere.

Sampling shows the 3.4e-5: 3.11e-5 against 49.9% and 3.21e-5 against half, each with a standard error of 0.005e-5. But it fails silently where rare committees matter most. At 100% it gave less than the exact chance with one committee, which is impossible. So the command prints an estimate only when its standard error is under 2%.

The command makes 100,000 draws from a fixed seed, in 0.15 s. The first seed that we tried read 3.05e-5, nearly four standard errors low. Sixteen random seeds gave 3.08e-5 to 3.14e-5, so it was luck, and we took the next seed so as not to print a flattering figure. The draws count cover with the keepers' own code, which also tests the walk against the rule as built.

## What the figures show

A second committee adds little below half the weight, and much above it. Its 40 of 64 is 62.5%, so an attacker with more than that covers most samples there. Against 55% of the weight, 10% of padding passes 5.1e-5 of the time with one committee and 3.4e-4 with two. Against 71% it is 4.8e-3 and 0.64.

All figures take each slot to fall to the attacker independently, with a chance equal to its share. In the real draw one committee's slots are independent but their chances differ, and the shuffle of positions mixes them.

## 41 of 64, not 40

The starting design had 40. The published 3.4e-5 then held only by sampling, so the threshold was varied. These are for 10% of padding.

| valid slots of 64 | half the weight: bound | sampled | 55%, sampled | 71%, sampled | keepers' samples after a second committee, at 30% silent | at 35% |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 4.05e-5 | 3.20e-5 | 3.5e-4 | 0.64 | 7.2 | 26 |
| **41** | **2.99e-5** | 2.58e-5 | 1.8e-4 | 0.55 | 10.2 | 34 |
| 42 | 2.49e-5 | 2.29e-5 | 1.1e-4 | 0.44 | 14.4 | 42 |
| 43 | 2.25e-5 | 2.15e-5 | 7.9e-5 | 0.32 | 19.7 | 51 |

41 is the least that proves the published figure. It costs keepers 3 more samples of each called claim at 30% silent. Going on to 43 would double their share for a gain that lies outside the promise.
