# The target on one machine

`scenarios/target.toml` is the target with fewer hosts, and `bench/target/play.py` plays it at any size.

## Delays for any number of hosts

`assay run` carries a delayed connection through a proxy of its own, at two open files each. A host has two connections, so a limit of 20,000 files ends at 4,750 hosts. With `in_swarms`, each swarm puts the same link in front of its own sockets.
