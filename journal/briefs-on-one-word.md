# No duty ends on one keeper's word

## The problem, and how we knew

A host takes briefs from one keeper, since the record refuses a ballot that rests on false ones. A tester, a model, ran six keepers with one that lies, and showed that this covers only the lies that lead to a ballot, and covers those too late.

| the liar's answer | what hosts lost | why |
| --- | --- | --- |
| a finding with the right output | a fifth | The host refuted it and dropped the duty. |
| second briefs that list no sample | 2 to 12%, in every epoch | The host had nothing to vote on, so nothing was refused. |
| a false score | 8 to 17% | The session blamed whoever gave the last briefs. The second refused ballot thus led the host back to the liar, and the false briefs in its queue were all computed. |

These are one kind: **a host gives up or wastes a duty on one keeper's word.** The session had one variable of doubt, and could not know which keeper a ballot rested on. Looking for the rest of the kind found more. Figures are from the new tests on the old code.

- A false word on which claims are opened cost a host with too many checks 425 of 1,075 votes.
- A score of 0 cost 1,944 of 2,048.
- A list that left one of two slots vacant lost that slot even after the refusal, since only the other was asked for again.
- A sample with no result ended the duty, though its brief might be false.
- "Done" stood on one word whenever the other keepers failed once.

The test that falsified every field had passed. Its host had all the time in the world, and no second round.

## The design

The round keeps the facts, and the session only asks a keeper other than some and says who answered (`client.BriefSource`).

1. **A duty ends with a receipt, or when two keepers' answers leave it with no vote.** Done, vacant, refuted and without a result are all that one case.
2. **The first setback from a keeper recalls everything in hand.** Another keeper gives those briefs again, at once. A task whose brief is the same keeps its tags.
3. **Two keepers that contradict each other are both asked last,** in later epochs too. The host need not know which one lied.
4. **A host that is short of time asks another keeper for each ranking.** A claim's stage never falls, so a false one shows as a contradiction.

## What it costs

| case | calls |
| --- | --- |
| a calm epoch | one, as before. Under a module there was a second, for findings, which is gone. |
| an answer calls some claims done | They are confirmed by the next sweep, which goes to another keeper anyway. Before, each such answer cost a second call. |
| a true list leaves slots vacant | None, if all opened claims are decided within a quarter of the time to the second deadline. Otherwise one, for those claims alone, and again after each further quarter that brings new ones. |
| a sample has no result | one, where there was none |
| a liar | one or two, and the false briefs computed before the first refusal. That is a ballot's hold: a tenth of the round so far, or 10 s at 100,000 claims. It is paid once in a process's life. |

A host that is short of time now opens a connection to a second keeper, if it had none. None of this was timed at 100,000 hosts: the counts are from virtual time and from reading.

## Options that lost

| option | why not |
| --- | --- |
| two keepers for every brief | It doubles the calls when keepers' cores are full. |
| a second keeper at once for vacant slots | Most true second briefs leave some slot vacant, so it adds a call for nearly every host on a bad day. The price of waiting is that a liar can delay its hosts' second votes by that quarter, once. |
| voting on vacant slots, so that the ballot's hash checks the list | Those votes are refused, and a host with only such slots would send a ballot more. |
| a list of the keepers behind refused ballots | A ballot mixes several keepers' briefs, so the list fills with honest ones and needs a rule for forgetting. |
| taking "done, then not ready" in two sweeps as a contradiction | Sweeps can be 50 ms apart, and a keeper may lag by that. A crowd would move to further keepers on a bad day. |

## A keeper that is alone

With a site lost, one faulty keeper can stop the record and be the only one that answers. Hosts took its word "while they can reach no other". Its refusal of an opening, or a standing with no claim, took all pay from 4 of 5, 5 of 5 and 8 of 8 hosts.

Among four or more keepers a host now takes no lone word: no refusal, no receipt without an acknowledgement, and no standing. The price is that a host which reaches only one of them, and no relay, cannot take part.

We first tried to keep such a host working. It went by a lone standing, read a sealed one again after each wait for news, and opened its claim if the next differed. The next tester told its lies in the work phase instead: a high score, another class, another cost, a later epoch. Each cost most of the pay, and mending field by field would not have ended. That code is gone.

A third tester then had the lone keeper answer an opening with a bare success. The repeat at another keeper gave up after 5 minutes, so a stall of 560 s took all pay from 5 of 5 hosts. It now goes on, at most 2 s apart, until a bulletin shows a later epoch.

## Second checks wait

With no liar, the two rounds shared a core evenly, though second votes are seldom owed. A host that needed 85% of the window lost 0.6 to 0.9%. A second-round worker now stays off the cores while the first round has paid checks waiting.

Under a module it does not wait for far slower checks, or one fake with slow samples could silence second committees. Our first rule waited only for tasks of its own level or lower, passed its test on a built-in puzzle, and failed on real processes. Once a host has timed an ordinary sample, new tasks stay at level 0, while the first round's have already risen. The rule now goes by the time that a level allows.

## Learning of a wrong engine

A validator read findings once, late in the first round. One that its engine misled on a second committee never learnt, and lost a fifth in each baited epoch after the forgiven one. Second briefs have no findings. Under rules 7 the account shows the epoch of wrong votes, so only a misled host asks: it lists its duties' claims in the settled epoch, on two keepers' word, and runs each wrong sample in two engines. A host that restarts between its votes and that look does not learn from that epoch.

The tester's planted bug struck only the bait's latest job, so it had vanished by the time that the host looked, and the case still failed. We made it strike all the bait's jobs, as a real bug would.
