# One keeper's refusal ended a call

**Found by** a model tester, with a mock that held one keeper's keys. The rest of the kind showed in the test that was written for it, or by reading.

**How it showed.** A keeper refused `GetModule`, and its hosts earned nothing in any epoch.

**Cause.** The table of words called the module proven. Its hash proves an answer, but no refusal, and the host asked the same keeper again. Proofs, the facts and plain look-ups ended in the same way. Two more lies held a client too:

- A server that sent a wrong module, or sent it slowly, was left only if it was a relay.
- `OVERLOADED` could ask for a pause of 30 s, which outlasts the client's patience.

**Fix.** `client/appeal.go` puts a refusal to the other keepers, on a route of its own that hedges like any other. A proven answer wins at once. A refusal, or an answer that proves nothing, takes two keepers. If no other answers, a look-up that is only shown keeps the refusal, and a proven call is unavailable. A keeper is left for its module as a relay is. The pause for an overload is at most the 3 s that a sound keeper asks for.

Asking all keepers at once was weighed. One refused `GetProgress` would then have every host hold five connections.

**Tests.** `TestNoCallEndsOnOneKeepersRefusal` walks the table. `TestOneKeepersFalseModuleIsLeft`, `TestOneKeepersAnswerOverturnsNoSoundRefusal` and `TestASoundRefusalStandsWhileKeepersAreLost` have the rest.

**Cost.** A refusal takes one more call, and a second connection that stays. A refused look-up takes up to 3 s more if all other keepers hang.

## No order while a change waited and a keeper was down

The same tester replaced one of three founders, and stopped another before the newcomer joined. Epochs settled, but orders exited with 3. The network file had dropped the leaving keeper, and no signature shows the first roster, so the one listed keeper could not prove that the other counts.

The client now fetches the genesis from that keeper, as the start of epoch 1's export, and checks it by the network file's hash. `TestTheGenesisProvesAFounderThatIsLeaving` shows both outcomes. Before epoch 1 has settled there is no export, and the file from before the change is needed.
