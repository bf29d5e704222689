# Bug 47a: a module's download started over every 30 s

**Found by** a model's independent test of earlier reports.

**How it showed.** Twelve hosts behind 2.4 Mbit/s never got a module of 1 MB. After 300 s the link had carried 90 MB, where 12 were needed.

**Cause.** The module was one answer, and an answer has 30 s. The next try, and each new epoch, asked for all of it again. A host could also fetch it several times at once.

**Fix.** `GetModule` takes an offset and a length. The client asks for 64 KiB at a time, and keeps what has arrived across tries, keepers and callers. The same hosts now work after 43 s, with 13 MB carried.
Relays fetch in the same way. Timing the call from its last progress was not enough: the server ends an answer after 60 s, and one large frame holds up a host's other calls.

Parts cannot be checked alone. If the whole has the wrong hash, the client leaves the relays that sent it, but not the last of several. A liar that stopped half way could otherwise have had the honest one left, time after time.

**Tests.** `TestAModuleArrivesOverASlowLink`, `TestADownloadGoesOnWhereACancelledOneStopped` and `TestOneRelayCannotSpoilOrStretchADownload`.

**Cost.** Three new fields, and 16 round trips for the largest module. A server of the last release ignores them and sends all, which the client takes. A restarted host still fetches the module again.

An old run in which 300 hosts made no claim, under a 1 MiB module that changed every 2 s, may have had this cause. Its logs are gone, and a later try did not reproduce it.
