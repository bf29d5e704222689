# One flipped bit costs no bond

> **Later:** Under rules 3 a wrong vote is no offence, so [only the check of its own opening is left](slots-and-lanes.md#the-self-checks-that-went).

Rules 2 ask a host to re-run its own samples before it opens. But a host makes about 115 checks for each
opening, and one wrong bit in any of them was a false accusation, which burns two bonds. So we followed
a bit through each place where it can flip.

| where | before | now |
| --- | --- | --- |
| an output that is later sampled | the claim fails | the re-run differs, and the claim stays unopened |
| that re-run | | a third run of the sample decides, so the claim is not lost |
| a check's computation | false accusation | the accused sample is computed again, and both runs must agree |
| the cost or challenge in memory | every check accuses | the second run starts from the seal, which is hashed again |
| a brief during its check | false accusation under the right hash | the brief is hashed again after an accusation |
| a vote while it waits for its ballot | "valid" is 0, so any flip accuses | it is kept twice, and compared after signing |
| a brief on its way | 32 bits tied a vote to it | the ballot signs a full hash |

Each row has a test in `internal/host/fault_test.go`. A flip in a computation cannot make a false claim
look valid, as all 128 outputs must match a digest.

## The cost

`BenchmarkSelfCheck`, at production cost on an AMD EPYC with a load of 60 on 32 cores:

| cores | AVX-512 | SHA extensions only |
| --- | --- | --- |
| 1 | 112 ms | 239 ms |
| 2 | 62 ms | 126 ms |
| 8 | 30 ms | 44 ms |

That lies between the seed and the opening, and cannot be moved. The samples are unknown before the
seed, computing all units twice would halve the score, and an opening cannot be taken back. It is one
check beside the 115 that follow, and in a large epoch it overlaps the wait for the host's turn. With
2,000 hosts at cost 4, the p99 from seal to final was 0.87 and 0.66 s for the first release, and 0.89
and 0.63 s with it.

The re-run has places of its own in the pool of cores. In the common queue it waits for other checks'
turns of up to a second each, which in a swarm are those of every host that heard of the seal sooner.

An accusation costs one more sample, so a claim with no work costs two where it cost one. `flood.toml`
had a p99 of 0.73 s before and 0.74 s after (one run each).

## What is left

A machine that gives the same wrong answer twice still loses its bonds. The second run of an accused
sample uses the scalar path, and so differs from the first for every sample but sample 0. Running that
one on the vector path too would cost four times as much on each fake. It would guard against broken SHA
instructions, with which a host cannot verify a seal in the first place.

## One bad brief in a ballot

One hash now covers all of a ballot's briefs, so a brief that arrives damaged every time voided all the
host's votes. The host first fetches them all again, which cures a passing fault. If that ballot is also
refused, it is halved until the bad brief stands alone. Halving at once was rejected on paper: a full
ballot and its first half are 6,144 refused votes, which is past the record's limit of 4,096.
