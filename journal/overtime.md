# What an outage still cost

[The service clock](service-clock.md) left seven faults, and a model that tested it found an eighth. Five are mended, one of them in part. Each of those has a test that fails on the code before.

## Mended

**An outage over the seal cost a capped host its pay.** Its funds bound its score, and pace divides the score by all the time since the challenge. An outage of 55 s, from 44 s into a phase of 60, leaves it 61% unless the work starts again. The cause was that the stake followed the score, while the reward followed the pace. Now both follow the pace, and the host works on through added time: it keeps over 99.5%. Hosts of version 4 do not work on, and can now lose half where the work used to start again.

**Work started again too readily.** It did so for capped hosts' sake, after any outage that outlasted the work before it and the usual seal. That now takes an outage longer than the whole phase. It also did after any outage of over a tick within 5 s of the challenge, on the guess that hosts had not heard it. Keepers now record whether they told it in time, so a lost leader or stalled disks restart nothing. We first meant to shorten the 5 s to 1. That is wrong: a keeper notices a stalled log only after 2 s, so an outage that does hide the challenge seems to begin later.

**With two keepers down and a third starved, no window closed.** A majority had to report, and a keeper that did not serve said nothing. It now says so, in a heartbeat that spans no time. A full keeper stays silent, since the epoch should wait for it.

**Two keepers that came back made up an outage,** of 8 to 14 s. The first three reports decide, and theirs came first. A keeper with a gap now reports a tick after the others.

**A log with commits of 12 s restarted epoch 1.** A new keeper did not know how slow its log was. It now times one entry before it signs its first challenge. Trusting the first heartbeat instead would have hidden a real stall at that moment.

Beside these, a claim that is stamped up to 2 s after `seal_at` counts as in time, since a queue or an election is not its host's doing.

A model that tested this found a loss that it had brought in. Keepers came back from an outage, made the challenge and failed again 1.5 s later. They had "told" it to hosts that had not dialled again yet, and those lost 35%. A keeper now says so only if its hosts have had as long to come back as its last break took, up to 30 s. It still cannot know of links that go dark in the moment of the challenge.

One wrong turn: a keeper's word that it had not served used up its turn, so its return was reported 15 s later. Two tests of the archive hung on that.

## Not mended, and why

**Two restarts stay,** at most three times an epoch.

- If most keepers fail within a tick of the challenge, some hosts have it and some do not. A fast host that heard late and a slower one that heard at once make the same claim. So any rule underpays the first or overpays the second, and only a new challenge is fair. It discards at most 5 s of served time. Letting hosts choose between two challenges would pay one machine under both.
- Added time pays a second key. A machine claims at the usual seal under one, and spends the added time `d` under another, which gains `d / (W + d)`. The pair looks like one host that stopped and one that is slow. With many keys the gain is `ln(1 + d / W)`: 69% for an outage as long as the phase, and 195% for an hour's. A restart bounds `d`. Pacing all claims by the whole phase would end the gain, and bring back [bug 21c](bugs/21c-capped-pace.md) for every host that cannot raise in added time.

An outage that ends well before the seal need not move it at all, since work needs no keeper. That would leave the second key only outages near the seal. It is not built.

**Full queues on a majority can add 40 minutes, and then cost hosts pay.** While honest hosts are refused, the rules can wait or go on. Waiting for ever hands a flooder the network, and going on at once hands it the epoch. A forged post in a known host's name costs a signature check to tell, so no rule keeps it out. The remedy is capacity, and relays.

**An upgrade refunds and redoes a frozen list that has no seed.** No committee, opening or fact exists for it yet. To make the seed and close out would abandon all those claims, so that the epoch pays nobody. To carry them into rules 5 is sound, and is not built. It needs a lasting branch in the live ledger, to spare hosts that did not outlast the upgrade their fee, and it cannot take the wide openings of releases 1 and 2. Redone, the claims cost no fee and are paid. The state lasts one commit, and an upgrade under a hold never meets it.

**Skipping second committees is usually free.** Keepers race them, so most of their slots are not needed in the end, and a validator that skips one looks like one that was slower than the keepers. Charging for those was [bug 69](late-votes.md). A bonus for done slots would pay a cartel for opening late, which causes calls. The tournament now plays it, and it earns exactly what honest play does. No sizing counts on second committees.
