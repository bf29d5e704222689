# Versioned rules, and the upgrade

> **Later:** Rules 1 and 2 are now [frozen apart](frozen-rules.md), and only replay stored epochs.

**Decision.** One ledger runs both versions of the rules. The first log entry whose batch has version 2 upgrades it in place, in whatever phase it is, and the open epoch settles under rules 2.

## The problem

47fe53b is released. An audit replays an epoch and compares every byte of the result, so changing any rule, or adding one field to a payout, made every stored epoch fail. Three things were needed at once: stored epochs replay as they ran, an upgrade needs no command, and the epoch that is open during it burns no honest bond. The last two pull against each other, since rules 1 burn the bond of each claim that is not opened, and an upgrade stops every host.

## When the rules change

| option | what happens to the open epoch | verdict |
| --- | --- | --- |
| At the next checkpoint | It finishes under rules 1. Each host that is upgraded later than its keepers loses its bond, and the first hosts back take the table. Old hosts could prevent that only if keepers kept the old API. | Not built: it is the fault that the new rules are for. |
| When a new binary starts | Keepers start at different entries, and replay their log after a restart. They would diverge, and an export would not say when. | Not built. |
| Void the open epoch | Verdicts that clients have seen would disappear, against P4. | Not built. |
| An order | One more command, and until it is given the first row applies. | Not built. |
| **The first batch of version 2** | It goes on from where it is. | Kept. |

Every batch already carried a version, so the log needed no new command. A ledger under rules 1 asks for a tick at once, so even a held network upgrades with its first entry. The price is that one epoch in a network's life has entries of both versions. A command's form and signature follow its own batch, and everything else follows the ledger.

An epoch that is upgraded after its snapshot has its duties excused, and needs nothing more from any host: keepers re-run what was opened, and the rest is abandoned at the cost of its fee. We chose that with the next change of rules in mind, after which upgraded hosts will be unable to vote in an old epoch at all.

## One ledger or two

A frozen copy of the old package cannot be broken by later work, which is a real merit. But it is 2,400 lines, nearly all the same as their twins, and an epoch upgraded midway would need its claims, votes, disputes and timers carried from one ledger to the other. We did not build it. Rules 1 turned out to be a special case of rules 2 (scores always become weights, pay is always at once, an abandoned claim is an offence), and the differences are about twenty tests of `rules` or of a batch's version. What guards them in place of a frozen copy is the released build's own output, in `internal/lab/upgrade/testdata`.

## Hashes

New fields join a hash only when they are set. So one function hashes the messages of both versions, old receipts and orders verify as they are, and a payout file that the old build paid in part is recognised by the new one. The checkpoint is the exception: it hashes its version and all its new fields always. A checkpoint of version 1 that holds a new field is refused, or an export could carry unpaid reward that no hash covers.

## The fee

An unopened fake now loses only its fee, so an upgraded network needs the new one. Raising it in the open epoch would change the params that the seal has hashed, so it rises from the next. We left `min_score` alone: raising it from 16,384 to 65,536 with no order would shut out the weakest hosts of a running market. That leaves dust four times as many claims as on a new network, each at the full fee, and the changelog tells operators to order the new minimum.

## What went wrong

- The old tests set a long escalation window as "never", because the next epoch began at settlement. With a fixed period, several of them waited for two minutes and gave up. `period_ms` was going to be left out as needless; it stays because test networks and demos want epochs back to back.
- The audit of pruned epochs shifted each vote's 32-bit check by an exclusive or, so that it matched blank outputs. One hash over all of a ballot's briefs cannot be shifted. The ledger now takes the stated hashes instead, for both versions, which is less code than the trick was.
