# New connections may use idle cores

**Decision.** For its first 10 ms of work, a stranger's connection waits for its share of the cores or for an idle core, whichever comes first. A core is idle if Go's scheduler has fewer goroutines running or ready than it has cores.

## The problem

After a restart every host is a stranger, and [all strangers had a quarter of the cores](bugs/142-relays-throttled-their-hosts.md). That bound is what [keeps a flood from known hosts](bugs/38b-strangers-together.md), so it cannot simply be raised.

## Options

Only the last was built. The others were dropped on paper.

| option | why not |
| --- | --- |
| Hosts show their key in their first call | Hosts of version 7 do not, and the reads of a handshake still come before it. |
| Move a connection's work to its key, once it has shown one | Two thirds of the work is still done at a quarter of the speed. And a key could clear its address's debt. |
| Give each new connection some work for free | A flood can open connections beforehand, and spend all their gifts at the seal, on busy cores. |
| Give strangers what known clients are not charged for | A keeper's samples and log are charged to nobody. |
| Go by the processor time that the process has used | A machine whose cores other tenants take looks half idle while it is full. |
| Lend idle cores to all strangers | An export or a flood on one connection could then take the whole link and disk, which no idle core speaks for. |
| **Lend them to new connections, one waiter each time that the scheduler has a free core** | Chosen. |

One goroutine looks at the scheduler while any waits: again at once after it has let one go, and otherwise after 1 ms. Addresses take turns. What a connection was last charged is taken back when an idle core lets it go, or a restart would leave strangers in debt for many seconds.

Our first build let that goroutine end at its next look. In virtual time it then outlived its test, so it now ends with the last waiter.

## What it does not do

- A server whose cores are full gives returning hosts a quarter, as before.
- On one core, known hosts' bytes may lie unread for up to 10 ms while the core is lent, since Go then polls the network only that often. That is so under any full load.
