# One judge for every order

## The problem

Eight guards asked for `--force`, each in its own command. `draft send` has no command, so it repeated four of them by hand, and each new guard was forgotten there ([bug 136](bugs/136-gaps-in-guards.md)).

## The options

| option | why it lost or won |
| --- | --- |
| Add the missing cases to `draft send` | It had been done before, and the next kind of order was missed again. |
| Have keepers judge | A guard is an estimate that an operator must be able to override, and an order has no field for that. |
| **A table with a guard for each field of an order** | `send` is the only caller of `PostOrder`, and asks it. So does `Sign` before a draft. `TestEveryFieldOfAnOrderIsJudged` fails for a field with no entry. |

A file of transfers and a list that goes live are several orders. Each is judged whole before its first part is sent, since a slip can be small in every part.

Only the check that a recovery key's delay is an hour stays with its flag. It reads no record, and owners share it.

## A wrong guess

We expected that only new rules could tie a switch to the settings that it was judged by. But the rules check `replaces_params` in any order, also in one with no settings. That closes the race for the main class. Other classes' settings are compared before each part.
