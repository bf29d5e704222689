# The upgrade burnt every honest bond on a module that the last release had miscompiled

**Found by** a model's independent test of the fix for [bug 1a](01a-the-compiler-gave-wrong-outputs.md). That fix caused it, and it was never released.

**How it showed.** A network on a module with `copysign` ran well under the last release, as every amd64 machine got the same wrong output. Upgrading the keepers first burnt 4 of 4
honest bonds, and so did upgrading the hosts first.

**Cause.** The fix changed what such a module computes, while hosts and keepers of both releases were still allowed to work together.

**Fix.** Under a module, and only then:

- Keepers answer the `Watch` of a host that says less than rules 4 with `OUTDATED`, so it posts nothing.
- A new host posts nothing to keepers of rules 3.
- A new keeper accuses nobody in an epoch that runs under rules 3, or was upgraded while open. It gives up a claim with a wrong sample instead.

**Tests.** `TestAHostOfAnEarlierReleaseIsToldToUpgradeOnlyUnderAModule`, `TestAHostWorksOnNoModuleUnderKeepersOfAnEarlierRelease` and
`TestAWrongSampleOfAModuleBurnsNothingInAnEpochThatWasUpgraded`.

**Cost.** On a module, a host earns nothing until both it and the keepers are upgraded, and one written against the API must send `rules: 4`. Fakes keep their bonds in the
epoch of the upgrade, but are not paid.
