// Package ledger is the rules of the network as a pure state machine. Log
// entries go in; acceptances, verdicts, resolutions and settlements come out. It
// has no clock or I/O, so keepers, simulations and audits run the same code.
//
// # One epoch
//
// ledger.go applies an entry: each command is first planned, which changes nothing, and then carried out.
// clock.go moves the epoch on as keepers vouch for the time. In order:
//
//  1. work.go: keepers sign a challenge (beacon.go), and hosts work on it.
//  2. claim.go: a host claims a score, and stakes its fee and bond. A closing note (notes.go) can raise it at the last moment.
//  3. seal.go: the claims are frozen. Only then do keepers sign the seed, which picks each claim's samples and committee.
//  4. opening.go: a host shows the outputs of its samples.
//  5. ballot.go: validators vote on the claims in their slots.
//  6. Package court counts the votes and keepers' rulings, and gives each claim its verdict.
//  7. settle.go: once all claims are closed, each host is paid or punished (pay.go), and gets its next weight (table.go).
//     That makes the checkpoint from which the next epoch starts (checkpoint.go).
//
// Package bank has the accounts, and the orders that move funds. order.go has the other parts of the operator's
// orders: settings, classes, keepers, backups, upgrades and going live.
//
// # Readers
//
// One goroutine applies entries. All others read a [View], and never hold it up.
// Messages that a Ledger is given or hands out must not be changed afterwards.
package ledger
