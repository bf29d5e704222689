# Bug 45a: A host that restarted forgot the relays and the keepers

**Found by** a model's independent test that followed the documents as a new user.

**How it showed.** Relays were added, all hosts moved to them, and the keepers' ports were made private. A host that then rebooted was never paid again.

**Cause.** What a client had learnt lived only in its memory.

**Fix.** The host keeps the signed roster and list of relays in `followed.bin` in its folder, and gives them to its client at each start. We store the signed messages, and no second network file: the client checks them as it does any other, so a later network file wins, another network's leftovers count for nothing, and a proxy's address in the file stays. The order matters when the operator's key has been replaced between the two. What the earlier key signed must be taken first, or it is refused.

**Test.** `TestAHostThatRestartsWithItsFirstFileKnowsWhatItHadFollowed`.

**Cost.** One write for each change. A host that is off while every address that it knows goes away still needs a new file. Nothing can tell it where to look.
