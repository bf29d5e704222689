# Where the tests' time goes

`go test ./...` took 7 min 40 s on 2 cores, and `.ci/run` 967 s on 32. We expected sleeps. There were few: nearly every
`time.Sleep` in a test is in virtual time, or paces a wait for a condition.

## On two cores

Each package ran alone with `GOMAXPROCS=2`, once before and once after, on a machine with a load average of 80 to 280. CPU time is the
steadier figure.

| package | before: wall, CPU | after: wall, CPU | cause |
| --- | --- | --- | --- |
| `lab/testnet/run` | 111 s, 196 s | not changed | It builds the program and plays real processes through real deadlines. |
| `lab/tournament` | 57 s, 96 s | 72 s, 73 s | It computes. 20 s went to finding a validator's slots one by one, and now 11 s. 10 s is Argon2. |
| `cmd/assay` | 75 s, 17 s | 48 s, 11 s | It waits for keepers' timers. |
| `lab/upgrade` | 60 s, 33 s | 30 s, 38 s | the same |
| `record/explorer` | 34 s, 5 s | 24 s, 3 s | the same; one test waits out the client's patience several times |

The go command runs as many tests at once as there are cores, which suits tests that compute. The last three packages now run at
least eight. Two tests of the `host` command take 29 s and stay serial, because the command sets the process's default logger.

Two tests in `internal/serve` wait 7.5 s for a stalled client to be evicted, and two in `internal/support/listen` hold handshakes for
10 to 20 ms so that others overlap. They use real sockets, which virtual time cannot wait for, so they stay.

## In CI

| step | took, s | now |
| --- | --- | --- |
| installing | 14 | first |
| `go test ./...` | 73 | in the main line |
| the race detector on keepers, log and rules | 86 | in the main line |
| the CometBFT peer | 85 | in the main line |
| the race detector on one thread | 106 | beside it |
| the verifier | 255 | beside it |
| linters, then the simulation's planted bugs | 50, 110 | beside it, at the lowest priority |
| tests that need other programs | 238 | last and alone: the deployment test takes a stall of 250 ms for an outage |

The floor of this order is 14 + 255 + 238 = 507 s. With fewer than 8 cores the steps still run one after another.
