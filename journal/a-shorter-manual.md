# A shorter manual

**Result.** The manual went from 77,500 words to under 55,000, with the whole protocol still in it. A model that then followed the guides from a fresh clone ran both rehearsals to their end, and reported 20 missing steps and unclear sentences. All are mended.

Words are counted by `cat docs/*.md | wc -w`, which includes code and the bars of tables.

## The problem

The manual was read as a list of caveats. [The last cut](reading-the-manual.md) had ended at 60,000 words, and two versions had added 17,000, mostly a sentence for each fixed bug. A limit could stand in the README, `faults.md`, `security.md` and `limits.md`. Sentences had been compressed until only their author could read them.

## Options

| option | words saved | why, or why not |
| --- | --- | --- |
| Compress the sentences again | not tried | That is how the riddles came about. |
| Cut the protocol's pages | 25,100 at most | The second verifier is written from them alone, so only the record's timers left them. |
| Move the earlier rules beside the frozen code | 4,900 | A reader of the guides would gain nothing. |
| **Keep only what a user acts on** | about 21,000 | Chosen. |

A sentence left the manual if `--help`, an error, an alert's summary or the schema says it where it is needed, if another page says it, or if no user can act on it.

| pages | before | after the first pass |
| --- | --- | --- |
| guides, and the operator's reference | 24,700 | 15,800 |
| faults, security and limits | 10,400 | 4,500 |
| the API, verifying and scenarios | 14,300 | 7,600 |
| the protocol | 25,100 | 24,900 |

Rules that still hold went to the page of their decision, under "The finer rules, as of version 7". The timings are in [one page](tuning.md), and the lesser attacks and accidents in [another](limits-that-stay.md#the-whole-list-as-of-version-7). The cost is that a release's archive, which has no journal, lacks those.

The table of refusals still has every pair of call and reason, since a test provokes each. It now groups the calls, and leaves the exact cause to the refusal's message.

## What the reader found

The reader was a model, so this does not show how a person would fare. It did not run the services, containers, buckets or a real upgrade.

| kind | examples |
| --- | --- |
| steps that no edition had | A replacement keeper was started with no backup, in a guide that a test runs. Hosts that had joined by URL stayed on the old network after a refounding. |
| facts that the cut had lost | Offline signing needs the network file. `assay approve` prints a new consent. A plain debit can be refused as a slip. |
| still riddles | Whose an order's ID is, and who can read addresses. "Payments key" meant two things. |

We had guessed that a fact in `--help` is safe to drop. That holds for a flag, but not for the way from one command to the next, which no single command's help shows.
