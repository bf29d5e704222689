# Dust and late openings, with a minimum score that one core reaches

**Decision.** The list has a place for every claim that work can make. Keepers have the cores to check a full list alone, and compute samples before the opening, so that its time does not matter. No rule of the record changed.

## The problem

For 800,000 cores and a unit of 1 ms, `assay puzzle check` advised a minimum score that took 7 cores. It had to: dust that was opened at the last moment left five 8-core keepers 300 s, and only the minimum bounded how much dust there could be.

A one-core host looks just like a slice of a cartel. And if half the weight casts no vote, keepers must run nearly every sample, since a half that votes might be the attacker. So either some small claims go unchecked, or keepers check them all. A claim costs them 176 ms: 126 samples in one engine, and two in both.

## Options

Only the last was built. The others lost on arithmetic.

| option | why not |
| --- | --- |
| Cap the list, by weight or by seniority. | The first evicts one-core hosts, and the second shuts newcomers out. |
| Share places evenly among owners. | It holds only if the operator refuses to fund a cartel's many keys. |
| Draw small claims by lot after the seed, and pay the winners for the losers. | Fair on average, and 8-core keepers would do. But beside 600,000 claims of dust a one-core host is unpaid in four epochs of five. It also needs a new outcome, in every verifier and client. |
| Fewer samples for small claims. | It weakens the stated odds. |
| Limit late openings, or abandon them when the period ends. | It gains three times, and a cartel can use up the places of honest hosts that are late. |
| Stateless checker machines. | A list holds 2²⁰ claims, which five keepers of 34 cores check in time. Checkers would add a protocol, keys and a way to fail, to save buying ordinary servers. They become worth it for units of several milliseconds. |
| **Compute samples ahead, and size the keepers for the list.** | |

We had taken for granted that a check needs the opening. It does not: the seed, the key and the score say which units are sampled. A keeper that has computed them only compares, and runs again any that differs. That gains the same three times as a limit, and refuses nobody.

Keepers work ahead only when idle, and only on as many claims as would not fit a quarter of the escalation window. So a calm epoch, or a few thousand unopened fakes, cost nothing more. At worst a keeper holds 550 bytes for each unopened claim, and spends 176 units on a fake whose fee is 1,600 or more.

## The minimum

It is two thirds of one core's score. At that, half the cores as dust and half as one-core hosts make 1,000,000 claims, just inside the list's limit, and a one-core host's post after 75% of the phase counts. Its post after 30% does not, so a flood that stops all raises costs it the whole epoch.

For `examples/matmul` on a busy core, the command advised 416,170 where one core scores 624,255, with keepers of 27 cores. With `--work 1m` it was 43,668 of 65,503, and 24 cores. Its bonded samples took less than the 25 ms that the tournament assumes.

## Results

The tournament, with 400 one-core hosts for 800,000, a cartel of 49.9%, the advised settings and keepers 2,000 times as slow. It models the keepers' time for samples, and not the time to log a million openings, for which about 140 s are left. The columns "not ahead" are from 80 hosts. Seconds to settlement:

| strategy | not ahead | ahead | with a work phase of 1 minute: not ahead | ahead |
| --- | --- | --- | --- | --- |
| the period | 1,800 | 1,800 | 1,260 | 1,260 |
| dust, opened at the midpoint, abstaining | 1,574 | 1,604 | 1,033 | 1,052 |
| dust, opened at the deadline | 1,829 | 1,350 | 1,289 | 810 |
| dust, opened at the last moment, abstaining | 2,129 | 1,658 | 1,589 | 1,110 |

With 80 hosts the first strategy takes 1,574 s either way. None of the tournament's strategies is late, and none earns more than honest play, but for the two honest gains that it always had: one key for all machines saves fees (0.3%, and 2.8% in a minute's phase), and so does a raise with no margin (0.2% and 1.6%). The best with a bug in every engine earns 98.6%. Two strategies that split a machine in three fall under the minimum here, and show nothing.

With keepers of 8 cores the worst strategy takes 5,429 s, and costs the cartel a fifth of its pay and honest hosts nothing.

The real planner is tested in virtual time: 79 claims that are opened at the last moment settle within the period, and without the change only 38 do.

On real processes, one run each on four shared cores, we could show the cost but not the gain. With 80 of 100 hosts paused past the midpoint, keepers used 462 ms a host with the change and 461 without, so nothing ran twice. But the last claim was final after 36.5 s either way, as the hosts shared those cores. With 80 fakes that never opened, and an escalation window of 1 s to set it off, keepers used 45 s in place of 26.

## What remains

Fakes need no work, so any finite list can be filled with them. They displace no known host, but they do displace newcomers of a lower score. Beside a full list that takes 62,500 fakes, or 1.6% of the cartel's pay in every epoch, and earns it nothing.
