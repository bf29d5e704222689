# A relay with a proxy variable served no module

**Found by** a model tester, at 42241152.

**How it showed.** The relay was ready and logged nothing, and none of its hosts was paid under a module.

**Cause.** Batches went straight to the keepers. Modules, exports and renewals used an ordinary client, which honours `HTTPS_PROXY`.

**Fix.** That client ignores the proxy too. A failed fetch is logged.

**Cost.** None.

**Tests.** `TestARelayFetchesModulesPastTheProxyOfItsEnvironment`.
