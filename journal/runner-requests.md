# A runner's requests outlast the step (bug 72)

## The problem

A runner whose latency varied from 0.2 to 2.4 s did 20 to 32% less work than one with a steady 1.3 s, and 62% less in a short phase. The sizing of requests had been mended five times by then, first for [bug 48a](bugs/48a-a-runner-with-latency.md).

The steady runner was badly off too: it worked for a quarter of its time. Every request had to end within 3 s, and within a step, since posts waited for the step. So the host estimated a least, a usual and a worst latency, to guess how much work would still fit.

## The options

| option | |
| --- | --- |
| a better estimate | It cannot help much. Under a limit of 3 s, a latency of 2.4 s leaves 0.6 s. |
| several requests down one pipe | Not built. A runner reads a request only once it has answered the last, so each would still pay its latency in turn. |
| **long requests that stay in flight across steps** | chosen |

Each copy gets a new request the moment it is free. A step returns whatever has been answered in order, so no post and no copy waits for a slow request.

A request is sized as the last pace times the time that it should take. That pace includes the latency, so the work alone can never exceed that time, and sizes grow until requests take it. No latency is estimated. The time is a 32nd of the phase, from 3 to 10 s, and at most a quarter of what is left until the seal. With several copies the slowest of their last answers counts, which keeps copies that share a device safe.

## Results

The share of ten minutes that goes to work, in virtual time. For one copy it is the worst of five seeds.

| latency | before | now |
| --- | --- | --- |
| none | 100% | 100% |
| 300 ms | 69% | 96% |
| 1.5 s | 19% | 83% |
| 0.2 to 2.4 s | 12% | 84% |
| 2.5 s | 4% | 71% |
| 2.4 s for each tenth request | 42% | 97% |
| 1 s, 16 copies on one device | 50% | 98% |
| 0.2 to 2.4 s, 32 copies | 8% | 76% |

With real processes and 120 s, a runner of 2,000 units a second and a steady 1.3 s was given 131,674 units. Three uneven ones were given 129,224 to 139,505. The runner of [a million units a second](host-memory.md) scored 59.2 million in a minute, against 59.1 before.

## What it costs

- A hang is noticed after 3 s and three times what the request should take: up to 33 s, and 12 s in a phase of a minute. It was 3 s. That now holds only for a runner that [writes nothing meanwhile](engines-that-fail.md#a-runner-that-hangs-in-its-work).
- A crash or a stop loses the requests in flight, up to 10 s of work.
- A runner that becomes over three times slower from one request to the next may be taken for hung, and is started again.
- Latency still costs its share of each request. Only a second copy hides that.

The seal no longer kills the runner, so the code that started it again for the opening is gone.

**Tests.** `TestARunnerSpendsItsTimeOnWorkWhateverItsLatencyDoes` and `TestManyCopiesOfARunnerWorkAndAreNotLate`, whose least shares are raised to just under the new ones.

## The finer rules, as of version 7

- `COUNT` grows, up to 1,048,576, until a request takes 3 to 10 s, and shrinks towards the seal. Within that it takes eight times the latency. A latency of up to 3 s costs its share of that, and about four small requests in each epoch, and a second copy on the device hides it. A restart of the host loses the requests under way, and begins with small ones again.
- The runner also checks unbonded samples, with a `COUNT` of 1, if it passes the trial and is faster than the module.
- `assay keeper` and `assay audit` take the same flags. Large networks' keepers need one if their compiler is outvoted. `--memory` does not count its copies.

| if the runner | the host |
| --- | --- |
| is wrong on one of 16 units at its start, or gives zeros for a sound unit | works with the module for that epoch |
| exits, writes anything else, takes a minute to start, or is 3 s later than three times its usual time | works with the module, and restarts it after 1, 2, 4, … seconds |
| got one of the claim's samples wrong | leaves the claim unopened, keeps its bond, and drops the runner until a restart or a new puzzle |
