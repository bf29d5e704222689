# A lying relay delayed a module

**Found by** a model's independent test of the fixes to modules and relays. It came with the download in parts, which mends bug 47.

**How it showed.** A relay said that a small module had 1 MiB, and took 14 s over each part. Its hosts began work after 225 s, although another relay was honest. They now begin after 15 s.

**Cause.** Each of the 16 parts has its own time limit, the size is the relay's word, and the lie shows only at the end. No limit on the whole can tell that from a slow link.

**Fix.** Once parts have taken 5 s, the client gives another relay a try at the whole module, from its start. The try ends at the first part that takes over a third of the slowest so far. If it brings the right hash, the client moves there. Otherwise the first download goes on, for twice as long before the next try.

**Set aside.** The finder suggested asking the other relay for the next part. One false part would then spoil all that a slow honest link had brought, at every try, and that download would never end. Comparing with the last part, and not the slowest, would let a liar answer one part quickly just before each try.

**Tests.** `TestARelayCannotStretchAModuleBesideAPromptOne` and `TestASlowHonestRelayIsNotHeldUpByOthers`.

**Cost.** A download of 5 minutes through relays takes about six more handshakes, and a tenth longer. A liar can still make a download last three times what the honest relay needs for 1 MiB.
