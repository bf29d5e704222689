# An upgrade called a sound module broken

**Found by** a model tester, at 42241152.

**How it showed.** `AssayModuleFails` fired for a whole epoch, and no runner started.

**Cause.** Two loops began on the view of earlier rules, which has no module, and the restarted epoch kept its number and settings.

**Fix.** Both run through `inEachEpoch`, which waits out the upgrade.

**Tests.** `TestAnUpgradeCallsNoSoundModuleBroken`.
