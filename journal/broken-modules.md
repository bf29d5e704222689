# A module that fails on some units

Rules 4 [changed this](bugs/21-broken-module.md): such a claim is now opened, and costs no fee and no weight.

**Decision.** A unit that traps or runs out of steps gives zeros on every machine. An opening with such a sample is refused, so the claim is abandoned. That is the only rule for it. Honest hosts work on past a failed unit, and claim the score that earns most on average.

## The problem

No check can try every unit, so a broken module will be ordered some day. It must cost no honest bond, pass no fake, and stall no epoch.

## The options

| option | result |
| --- | --- |
| Zeros are an output like any other. | Built, by taking the check out of `protocol.CheckSamples`. Nobody is accused and nothing stalls, but zeros take no work. Under a module that always traps, a fake with a score of 1,000,000 passed in both of two epochs, beside 20 honest hosts with a weight of 1,024 each. The checker reported P8. |
| A unit has no output, keepers rule on that, and the claim is void. | Designed, not built. It needs a third word in disputes, a new resolution, an excuse for validators, and the same again in the audit and the second verifier. It is needed only if a clock decides what fails. Once steps were counted, there was nothing left to rule on. |
| **An opening with a zero sample is refused.** | The same fake was abandoned in both epochs, and every promise held. It is one check in the ledger, which needs no module. Keepers, validators and audits are unchanged. |

`scenarios/module-change.toml` plays a module that traps and one that never ends, with fakes of both kinds. No honest bond was burnt, every epoch settled within its period, and all 20 hosts passed in the epoch after the repair.

A claimant whose opening is refused pays the fee of an unopened claim, although the fault is the module's. We kept that. Nobody sees its outputs, so a waiver would also be open to a cheat whose sample fell on its padding.

The rule sees only the 4 bytes that are opened. So it also refuses a sound output that starts with 4 zero bytes, in 128 of 2^32 claims. Changing such outputs would have given every runner a special case, to save one claim's reward in 33 million.

## What an honest host does

| policy | result |
| --- | --- |
| stop at the first failed unit | Safe, but a cheat gains. With one failure in a million units, honest scores would stop at about a million, while a host that went on could claim ten million and open it 99.99% of the time. |
| claim whatever fails | Under a module that always fails, a host would run up to the score that its funds allow, and lose a tenth of that reward in each epoch. |
| claim the highest score with at most 1 failure in 64 | Our first version. With a share `f` of failures, a claim opens with chance `p = (1 - f)^128`, and otherwise costs a tenth of its reward, so it pays up to `f` = 1/54. But a likely bug fails on every unit past some number, such as 2^16. The host would then have added failed units up to the limit, for 1.6% more score and a 13% chance of opening it. |
| **claim the score with the highest `score × (p - (1 - p) / 10)`** | The host knows which units failed, so this is the best that anyone can do, and a cheat has no edge. It stops short of a run of failures, and goes past a lone one. |

These are worked out, not measured. The TypeScript example host takes the first, as the shortest.

## Telling the operator

Honest hosts open no claim with a failure, so keepers would never run into one. The alert on unbacked weight does fire, but an epoch later and with no cause. So each keeper runs 128 units of its own when an epoch opens, which is a claim's chance of meeting a failure, and logs the unit and the reason.

## The finer rules, as of version 7

| it fails on | hosts | you see |
| --- | --- | --- |
| a share `f` of the units, up to two fifths | claim as usual. `1 - (1 - f)^128` of them earn nothing, but pay no fee and keep their weight. | the alerts `AssayModuleFails`, with that chance, and `AssayWeightUnbacked` |
| up to a half | may claim, and then at times cannot open and pay the fee of an unopened claim | both alerts |
| more | claim nothing | both alerts |
| every unit past some number | claim only the units before it | `AssayWorkFell` or either of those |

A keeper has no result for a module's sample if it cannot load the module, no two engines agree, or two compiled runs each take over 10 s. It logs `a sample cannot be computed here`. Keepers may also contradict each other, with no third to decide.

Two such keepers *give the claim up* after the second deadline, halfway through escalation, once it has been stuck for 10 s and no claim's cover has changed for 10 s. It is then abandoned. So is a claim with a failed sample that is not checked by the second deadline.

Its host keeps its bond, earns nothing, and loses the fee and part of its weight. With a failed sample and an opening after the midpoint, the fee is that of an unopened claim. Nobody owes a vote on it.

The next epoch can begin late, since each such claim can take 22 s of two cores on each keeper. Order another module, or mend the keeper that differs.
