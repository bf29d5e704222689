# An interrupted `init --deal` looked complete

**Found by** a model's independent test of the operator's tools.

**How it showed.** A kill or a power cut left a folder with `network.json` and no `keeper.toml`. No funds were at stake.

**Cause.** The network file marks a folder as complete, but the command wrote the keepers' configs after it.

**Fix.** `setup.Deal` has each config written with the rest of that keeper's folder. A folder that was cut short has no network file. A repeat may still refuse it as part of a network, as after any other cut: delete it first.

**Test.** `TestInitWritesTheKeepersConfigsBeforeTheNetworkFile`.

**Cost.** None.
