# Version 4 leaves hosts alone

Version 4 changes orders, earnings, changes of keepers and what a keeper may give up. None of it changes a claim, an opening or a ballot.

The released host, and any host written from `docs/api-posts.md`, posts nothing unless the epoch's `rules` is 3. Raising that number would
have stopped every host until its upgrade, at the price of a fee and a fifth of its weight for those caught with a sealed claim.

| option | why not, or why |
| --- | --- |
| raise `rules`, and let new hosts take 3 or 4 | It is free only if every host is upgraded before the keepers, and other people's hosts stop. |
| answer each host with the number that it names | Relays serve one signed copy of the epoch to all. |
| **keep `rules` as what hosts must follow, and add `version`** | Hosts and keepers of both releases work together in any mix. |

The ledger branches on the version, and no further copy of it is frozen. The step is one function, `upgradeToRules4`. Unlike the step
to rules 3 it excuses no duty and restarts nothing. `TestAnUpgradeFromRules3ChangesNothingForHosts` replays a released epoch with cheats,
upgraded at 26 places, and gets the released accounts and facts each time.

**What failed first.** The upgrade tests hung on the new fixtures. They waited for every slot to vote, and under rules 3 the host that
never runs keeps some weight. They also expected full pay for a host that the fixture had stopped through its deadline, which only the
older upgrades had excused. Both expectations were wrong, and the rules stayed.
