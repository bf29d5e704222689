# Briefs pushed by keepers, or pulled through a cache

> **Later:** Under [rules 3](cover.md) a brief is 44 bytes and needs no opening, and [relays](relays.md) serve them.

**Problem.** Each claim's brief goes to about 114 validators, and no two validators want the same set.
That is 93 MB an epoch at 4,000 hosts, and grows in step with the hosts. A stock HTTP cache could carry
it in the keepers' place, if the data had a URL that many hosts share.

## The designs

- **Pushed** (kept). A host has no open port, so it leaves one request with a keeper, naming its duties.
  The keeper holds it until the claims are opened, and then sends exactly those briefs.
- **Pulled** (`experiments/speed/briefs-pulled.patch`). Once every claim is opened, all briefs form one
  immutable *sheet* of 816 KB. The held request only says that the sheet is ready. The host fetches it
  from nginx 1.22.1, over TLS and HTTP/2, either **whole** or as one request for many **byte ranges**.

A URL for each brief would mean 455,000 requests in place of 4,000, and was not built.

## Measured

`kestrel.toml` with work 3 s and validation 10 s, on the quiet machine of [speed.md](speed.md), which
nginx's 8 workers shared. Every run kept all promises.

| | final p99, s | keepers' core-s in the 1.6 s from the seal | nginx sent | hits, misses |
| --- | --- | --- | --- | --- |
| pushed | 0.873, 0.966 | 12.3, 12.3 | | |
| pulled, ranges | 1.072 | 12.5 | 156 MB | 3,998, 2 |
| pulled, ranges, again | 3.680 | 16.4 | 2,335 MB | 1,159, 2,861 |
| pulled, whole | 1.148 | 13.2 | 3,268 MB | 3,998, 2 |

```sh
git checkout 6c7836b
git apply experiments/speed/briefs-pulled.patch && go build -o pulled ./cmd/assay
MAX_RANGES=1000 experiments/speed/cached ./pulled scenarios/kestrel.toml   # 0 for whole sheets
```

## Why pushed

- **The cache saves keepers no CPU.** Their cost is by the request, and a host still needs one to learn
  that the sheet is ready. Copying its briefs into the answer is the cheap part.
- **All hosts ask at one moment, which is a cache's worst case.** In the bad run most requests missed
  and each drew a whole sheet from the keeper. We had cut nginx's wait for its cache lock to 40 ms, since
  waiters look again only twice a second. The likely cause is that the first fetch took longer than that.
  A longer wait should trade this failure for half a second.
- **Whole sheets grow with the square of the hosts:** 2 TB an epoch at 100,000.
- **A sheet is immutable only when complete.** One host that never opens would force a series of sheets.
  The patch simply falls back to pushing.

**What would change this.** Ranges do take the briefs' bytes off the keepers' links: 2.6 GB an epoch at
100,000 hosts, by arithmetic. Keepers short of bandwidth would gain. Loopback cannot show that.
