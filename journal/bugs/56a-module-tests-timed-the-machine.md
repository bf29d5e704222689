# Bug 56a: two tests of modules failed on a busy machine

**Found by** a model's independent review of the design and code, which ran the tests under load.

**How it showed.** `TestANetworkFoundedOnAModuleSettlesWithRunnersAndCheatsAndIsRestored` and `TestANetworkChangesToAModuleAndGetsOverABrokenOne` in `internal/lab/testnet/run` want every honest
claim to pass. On four cores with 2, 4 or 6 spinning threads on each, they failed in 14 and 9 of 18 runs at 12f23fd. Claims were upheld
by the keepers and not passed, or a host missed the seal.

**Cause.** The tests were wrong: they timed the machine. Ten hosts ran the matrix example, a real benchmark, in phases of 6 and 8 s. The
system did what it should with slow validators. Once every check was also [confirmed by a second engine](README.md), the first
failed on four nearly idle cores.

**A wrong guess.** `assay run` starts hosts at nice 10, so we blamed their priority, and gave the tests `--equal-priority`. With that
alone, and the second engine, they failed 18 of 18. With the real fix they passed at either priority. The flag stays, since hosts at nice 10
get a tenth of the share of other tests beside them, but no run has shown that it is needed.

**Fix.** The networks run `mix.wasm`, whose units take microseconds. Every assertion, window and count is as before. The proposed fix,
to count upheld claims as well, would have let the tests pass with no validator voting at all. Beside 4 spinning threads a core, both
then passed 8 runs of 8, half at each priority.

**Cost.** These two tests no longer settle an epoch on the matrix example. The test of `docs/benchmarks.md` and `scenarios/module.toml` do.
