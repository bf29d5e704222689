# Holding a tuned ledger to its rules

Rules 3 came with shortcuts that are no part of the rules: a claim is not reviewed until enough votes could change it,
an entry's votes are counted in shards, and tags are hashed in lanes. The rules of the two releases also moved into a
frozen package. A slip in either place makes keepers drift, or an old record unreadable.

## What stands guard

| risk | test | one long run |
| --- | --- | --- |
| a shortcut changes an outcome | `twin_test.go` takes one vote at a time, hashes with the standard library, and reviews every claim after every entry. It follows the chaos test's logs on 1, 2, 3 or 16 cores, and compares every fate, mark, fact, duty and offence. | 2,000 seeds of three epochs, no difference |
| the frozen rules differ from the release's | The release's own ledger wrote logs with every result, receipt and record. A third start under rules 1. Five are in `internal/ledger/testdata`. | 1,500 logs, no difference |
| an upgrade costs an honest host | The same logs are cut at a random entry, upgraded, and finished by keepers alone. | 24,000 upgrades, no failure |

Replaying a log through the same code on other numbers of cores would have been shorter than a twin. It cannot show a
review that comes one vote late, because both runs would be late alike.

## What they found

- An `at_once` order that shortened the validation window also moved the last call that is owed, even after the
  deadline. Honest validators then lost pay for slots that were not owed when they were called. The twin differed in 4
  of 100 seeds, because it could see only the published times. The notice is now that of the sealed settings.
- A keeper outside the roster ran 8,688 samples in 2 s for 20 claims that needed 40: its rulings never counted, so
  the samples were always due again. It now runs none.
- The test kit's colluding voter took an opening of all zeros for no opening, so it never backed a claim with no work.

## Do the tests bite?

We planted 30 one-line bugs in the ledger and in the keepers' planner. The first version of the tests caught 19. Of the
11 that it missed, one was a review that came a vote or two late. Random votes almost never end with one slot covering nine
samples, so that case is now built by hand. Four were in the upgrade, where checking that the epoch ends well
was not enough: the tests now also check when each fact comes, and who ran the samples. All 30 are now caught.
