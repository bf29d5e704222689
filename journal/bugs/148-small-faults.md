# 148: a checker's runner, a proxy, a renewal and an example

**Found by** four testers of version 7, which are models. [Two more parts](three-small-faults.md) have their own page, and [some are open](../../docs/known-issues.md#running-a-network).

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A checker whose runner was slow in one trial never used it again. | A runner is given up for an epoch, and a checker heard of an epoch only if its puzzles had changed. | The keeper announces every epoch's. That also mends checkers of version 7. | `TestACheckerTriesItsEnginesAnewInEachEpoch` |
| A proxy with an `https://` address reached no keeper. | `net/http` held the proxy against the keeper's key. | The client makes that first handshake itself, with the machine's authorities. | `TestClientUsesAProxyWhoseOwnPortHasTLS` |
| `assay keys replace-authority` skipped a new keeper that had yet to start, and exited with 0. | It asked the roster in force, and newcomers only if they had answered. | It names each keeper of the ordered roster that it did not ask, and exits with 3. | `TestRenewalNamesANewKeeperThatHasYetToStart` |
| `examples/credit.ts` worked only with the operator's own key. | It named the operator as `signer`. | It names the key that signs. | `TestTheCreditExampleWorksWithAGrantedKey` |

The first three tests were seen to fail without their fixes. For the last, the tester's case failed.

**Cost.** A checker is sent its modules once an epoch, and starts its runner anew then, as a keeper does.
