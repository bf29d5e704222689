# A repeat, a feed and a page that said what was not so

Testers, which are models, found these in version 7. Each test fails without its fix.

## One keeper said whether an order was new

Only the keeper that carries an order out knows that it is new, and the others see a repeat. So the Go client passed that keeper's word on, and a command could call old rows "credited now".

`PostOrder` now first has two keepers look the order up, and `repeated` says that they had it before the call (`TestOneKeeperDoesNotDecideWhetherAnOrderIsARepeat`). That costs a round trip, and two calls at the same moment may both be told that the order is new. It counts once. Commands have made that look-up already, so they count rows by it, and post with `CarryOut`. A hold has none, since it must pass with one keeper.

Comparing the answers afterwards cannot work: a liar that carries the order out leaves the same record as a true repeat.

## `follow --from` hung beside keepers of version 6

They sign the page without notices, so the client called it false and waited. It now ends once so many keepers answer so that the rest are no majority (`TestAFeedWithNoticesEndsOnlyIfNoMajorityCanSignIt`). One such page shows nothing, as a faulty keeper can have the other feed signed. Beside four real keepers it exited with 2 after 11 s while up to two were upgraded, and worked from three on.

## An open epoch was well with a quarter of its weight absent

An epoch's summary shows absent weight only at the settlement. The explorer now takes it from its census of the hosts, for each class, and says nothing of "well" until that is done (`TestAnOpenEpochIsNotWellIfAQuarterOfItsWeightMadeNoClaim`). The record does not show a keeper that was down, and a change of leader is no trouble. So a settled epoch's page says that it counts neither.
