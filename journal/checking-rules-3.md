# Checking rules 3 from the outside, at 100,000 hosts

> **Later:** Its checks are now part of [one judge](one-judge.md).

**Problem.** Rules 3 add three ways to be wrong that [the checkers](promise-checkers.md) could not see. A tag can be marked valid
without matching the opening. A claim can be accepted with a sample that nobody vouched for. And a keeper can give away
outputs, after which a vote proves nothing. The test network also had to grow tenfold without taking the cores that it measures.

All figures are from one 32-core machine that was busy with other work (load 40 to 150). Shares of a CPU profile and
memory can be trusted. Wall times cannot.

## What the history must hold

To mark a tag, the checker needs the tag and the opening. Taking the outputs from the keepers' export would trust
the party under test, so each host writes down its outputs before it first sends them, and each ballot whole.
That more than doubles the history: 64 MB for 20,000 hosts, against 28 MB at `5291f35`.

The checker then hashes each tag itself, and counts the valid slots over each sample one by one. It shares the draw, the
shuffle and the two thresholds with the product, but not the bit tricks of `vote.Covered` or any of the ledger.
Weights, duties, rewards and offences are worked out in the same pass.

## Looking for outputs

| way | result |
| --- | --- |
| a list of the calls that could leak | Not built: it misses the call that is added next. |
| **every read in the schema,** with requests filled in by field name, over plain HTTPS | Chosen. About 25 requests a sweep, at an epoch's first fact and then at doubling pauses. |
| search for each 4-byte output | Not built. 128 outputs in 10 MB match by chance 0.3 times a run. |
| **search for two neighbouring outputs** | Chosen. 500,000 pairs in 100 MB match by chance 3e-6 times. A lone output is found only as a whole field of an answer about its own claim. |

After settlement outputs are public, and a calm epoch can settle during a sweep. So an answer is kept only if a quorum
read afterwards says that the next epoch has not begun. Hosts' own answers and keepers' logs never have a reason to hold outputs, and need no such test.

The search does not find outputs that are printed as decimal numbers, compressed inside an answer, or given one at a time in text.

## The cost of the test network

| 20,000 hosts, own connections | before | after |
| --- | --- | --- |
| `assay check`, wall time | 4.6 s (`5291f35`) | 1.3 s |
| its CPU time and memory | 5.4 s, 421 MB | 3.5 s, 320 MB |
| a swarm's CPU for each host, from the seal | 2.9 ms | 2.2 ms |
| the collector's share of that | 31% | 6% |
| a swarm's peak memory for each host | 280 KB | 470 KB |

- **One pass.** Four checkers each drew every committee, on one core each. Now the claims are shared out among all cores,
  a committee is drawn once, and votes are found through a counting sort of 8 bytes each. A history of 100,000 hosts with
  17 million votes (390 MB) is checked in 4.7 s, with 15 s of CPU and 1.5 GB. A million were not run: ten times that is the estimate.
- **The recorder is not the cost,** though it makes a system call under a lock for every event.
  It is 1.5% of a swarm's CPU, so it stays unbuffered and survives SIGKILL. The observer used 0.08 of a core.
- **The collector was the cost.** A swarm's allowance for garbage was capped at 128 MB, so 5,000 hosts collected again and again in the
  burst after the seal, which a lone host does not. The cap is gone, and `GOMEMLIMIT` keeps all swarms within half of the machine.
  What is left is the real host and its HTTP/2 client. So 100,000 hosts need about 200 cores to be done in a second.
- **Reading back** held each keeper's whole results at once. Parts of 1,000 hosts are now stored under their hashes, so the observer holds one part a keeper.
- Preparing the folder for a million hosts takes 8.7 s, with 31 s of CPU and 850 MB.

## What the checks found

- A planted bug, "keepers have no veto", went uncaught: colluders with 90% of the weight *failed* their friends' fakes. They had been given
  outputs only for the wrong sample, so their tags were invalid. `cartel.toml` had kept every promise with that feeble cartel.
  With it mended, 9,996 of the 10,000 fakes are undecided and then rejected, and the cartel's weight falls from 49% to 0.4%, not to 23%.
  The first guess was wrong: that the draw ties a host to the same slots on every claim, so that most backers never cover sample 0.
- The planted early acknowledgement first went unseen too, because the client refuses a receipt that proves nothing and tries another keeper.

Six new planted bugs are caught: any tag is valid, any ruling covers all samples, a host's record shows its opening,
a keeper logs openings, a silent host is paid for checks, and backers keep their bonds.

## Connections

Hosts now have their own connections unless a scenario says otherwise. Refusing a scenario whose keepers lack the open files
was built first, and broke files that used to run. The runner now adds relays, and refuses only numbers that the scenario itself sets too low.

Open files are not the only limit. With 7 relays for 100,000 hosts, which is enough files, the swarms had not started after five minutes. They spent up to 92% of
their CPU in the kernel, and hosts that found a relay slow dialled others until files ran out. Each relay had 14,286 connections from one address, just over
the 14,116 even ports that Linux tries first, which is the likely cause. The runner now plans for 10,000 an address.
With 11 relays the same hosts started in 22 s. That run kept P1 to P10, but the machine was at load 230: the swarms waited 27,500 s for cores, and 29% of the claims were never opened.
