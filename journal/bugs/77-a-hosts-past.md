# Bug 77: a host misread what came before it

## A new key in a cloned folder had "left"

An image made after `assay host leave` kept the marker `leaving`. A new key on a clone never claimed.

`assay host init` now removes the last key's markers before it makes a key for a new host. Naming the key in the marker was set aside: it would not mend images that exist, and a host must obey a marker that it may not read.

**Test.** `TestOnlyANewKeyClearsAFoldersMarkers`.

## A restarted host took its own claim for a twin's

[Two earlier fixes](own-late-claim-taken-for-a-twin.md) excused some late claims, with three fields of bookkeeping. A claim whose outputs had not been saved still paged somebody.

Nothing can tell such a claim from a twin's. So in a process's first epoch of work no claim counts as evidence, and from its second every one does. It still saves its posts for the end once it has seen one, since two machines share a key's limit on posts.

At first a quick twin still slipped through. A score that was on the record when the host began any epoch was taken as its own, to resume. That is now so only in its first.

**Cost.** A twin of a host that has just started may be reported one epoch later, and one that stops within that epoch may not be at all. We had refused that before. But two honest processes do no harm, and a page that is false teaches people to ignore it.

**Tests.** `TestALateClaimWhoseOutputsWereLostIsNoTwin` and `TestARestartedHostSeesATwinByTheNextEpoch`.
