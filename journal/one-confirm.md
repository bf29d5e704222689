# One way to confirm an answer

**Decision.** Every answer that no signature proves goes through one function of the client, `confirm(ctx, client, question, need)`. A *need* says how many keepers must give the answer. A *waiver* says whether an answer can prove itself, and whether one keeper's word will do when no other speaks.

## The problem

The client had three ways, and the host a fourth. Each had been added for one bug, and each had its own timers.

| way | asked | for |
| --- | --- | --- |
| `agreement` | one keeper, then all by name, and the first again | orders, settings, money |
| `appeal` | one after another, while they refuse | proofs, modules, streams |
| `seconded` | an appeal, one more keeper, then an agreement | look-ups |
| the host's cross-check | a second keeper later, then two more | [all that a host hears](second-opinions.md) |

They nested, so their waits added up. With one liar and two hung keepers, a look-up took 3 s in 65 of 400 orders of keepers, and its test had been cut down to one order. Two known issues were of the same kind: each was a wait that one way had and another lacked.

## The design

1. Ask as any call does. That finds servers which the network file lacks, and has a post logged once. An answer that proves itself ends the call here, with no goroutine.
2. Ask one more keeper, and then a third. Answers of different entries are [aligned](bugs/96g-answers-as-of-one-entry.md).
3. If a turn is 0.5 s late or fails, ask all by name.
4. After 3 s more, take one keeper's word if the need allows it, or have one carry the question to the others.

Both waits grow by 0.2 ms for each host of the network. Otherwise a crowd that is late would ask six keepers each.

| option | verdict |
| --- | --- |
| Always ask all keepers | No. It is simplest, but a host's look-up would cost six calls. |
| Ask all as soon as two differ | No. Two answers to `Watch` always differ in their time, and the middle of three is enough. |
| Two at once | Only where a round trip matters: a host's look-ups and a reader's facts. Through relays both questions reach the same keeper one time in six, which costs a third. |

## What each part gains

| | before | after |
| --- | --- | --- |
| orders of one liar and two hung keepers that a look-up passes within 1.5 s | 330 of 400 drawn | all 30 |
| keepers that a calm order or `GetSettings` calls, of five | 6 calls | 2, and 5 for a debit |
| a fact that four keepers have, beside a slow fifth | 590 s late | 0.5 s |
| a wary `Watch` beside a liar, whose third keeper takes 2 s | the liar's count | the true one |

**Facts are long polls of two keepers now.** A stream with a second opinion on each message took a one-way trip and a round trip. Two waiting polls take the slower one-way trip, and need no code of their own to move on or to tell a lie.

## Wrong guesses

- **A carried question was counted for the keeper that it named.** Calls for proofs are not carried, so the carrier's own refusal passed for a second keeper's. An opinion now counts only for the keeper that has signed it, or whose own connection brought it.
- **Polls let one keeper slow a reader in a new way.** Pages agree as far as the shorter goes, so a keeper that gave one fact at a time held 2,000 facts up for 400 s. A page that is shorter than the facts known to exist then waited a second for others, which [hit sound keepers too](short-pages-of-facts.md).
- **Two keepers that were aligned settled any question.** The check before a debit needs four, and had never been dated before. So a debit was sent with three of five up, though it was still not confirmed. Only a slow test of the command showed it.
- **The gist of a standing that a liar left out was a panic.** The walk of every false field found it on its first run.
- **A need once named the part of an answer that had to be the same,** and the whole was returned. Three testers in turn used the rest ([bug 137](bugs/137-one-keepers-word.md)). Now a question returns only what its caller may read, and package `agree` compares all of that. Only it can make a `Confirmed`, which is all that the scheduler takes.

## What stays

A liar can still lower the counts of a wary `Watch` if no third keeper answers within 3 s.
