# The hosts of an overloaded network all dialled the keepers

**Found by** a model, when it played the [60,000 hosts on four threads](../overload.md#later-60000-hosts-on-four-threads) again. 12f23fd did not have it.

**How it showed.** After four minutes epoch 1 had not begun. The hosts, which use relays, had about 92,000 sockets to the five keepers.

**Cause.** Since [bug 45c](45c-old-file-and-hung-relays.md), 10 s of silence from a relay start a search for a later list, which dialled one keeper after another, half a second apart.
A starved process has not read its answers, and busy keepers need over half a second. So each late host added up to five handshakes every 30 s, which made more hosts late. It was [the dial storm](../dial-storm.md) by another way.

**Fix.** Silence starts no search in a process whose timer for it runs 100 ms late. Its failed calls still do. A keeper that has accepted the dial gets 4 s more before the next is asked, and a search ends once a call is served.

Each figure is one run, on threads that other work also used. The goal of 54,000 is still missed.

| build | opened by the midpoint | most sockets to keepers |
| --- | --- | --- |
| 12f23fd | 23,962 | 87 |
| 9181ff8 | the epoch never began; 2,625 | 92,000; 43,319 |
| 9181ff8 with no search at all | 18,383 | 86 |
| a first try | the epoch never began; 16,025 | over 12,000; 1,679 |
| **the fix** | 23,332; 26,875 | 97; 102 |

**A wrong guess.** The first try had a starved process wait up to 15 s and then search. Most were still unserved by then. A trace showed that 2,641 of 2,642 searches came from silence, and 95% from a process that ran over 100 ms late.

**Tests.** `TestAStarvedClientTakesNoSilenceForALostRelay` and `TestAClientOfAnOverloadedNetworkDialsFewKeepers`. Each part of the fix has been taken out, and one of them then fails.

**Cost.** A starved client of hung relays asks for the list only once its calls fail, after 30 s or more. Each paused keeper delays a search by 4 s, so a call that no relay serves can fail up to 15 s later if the keepers hang too.
