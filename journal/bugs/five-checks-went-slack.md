# Five checks had become less strict

**Found by** a model's review of the tests and checkers that changed with the fixes to the client and to version 4.

**Cause.** Each was widened for one new case, and the wider form then applied to all.

| check | what it let pass | now |
| --- | --- | --- |
| `TestSlowHandshakesLeadToFewOthers`, `TestClientsOfADeadKeeperWaitForOneHandshake` | needless dials, since the first call's check of the roster dials every keeper anyway | Each plays a first call, and a later one with the original bound. |
| `TestNothingIsSentTwiceToKeepersThatAreSlowButAlive` | anything that a client does with keepers that are slow from the start | The same. After a first call, one more dial may follow. |
| `TestOverloadedKeepersAreLeftForOneThatIsFree` | half a second more. Its limit of 16 s was wrong: the pauses can add up to 16.5 s. | It also requires that each keeper is left at its first refusal after the stay. |
| P8's scale of weights | any weight off by 1.6 | Off by 1. Only a weight at the floor, which is rounded twice, may be 1.6 too low. |
| P10's fee | the unopened fee for any late claim that was abandoned under a module | Only if its host opened a failed sample. `TestTheRecordsWordOnOvertimeAndFailedUnitsIsNotTaken` fails without that. |

**Cost.** None.
