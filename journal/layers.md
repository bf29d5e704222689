# The order of imports

Once the packages stood in groups, the imports showed where the groups were wrong.

| import | what was done |
| --- | --- |
| the keeper, the relay and `support/config` → `operator/setup` and `operator/keys` | These are the files that every role starts from, so they became the group `internal/setup`, below the roles. Splitting the data folder out for the keeper alone would have left the keys where they were. |
| the `keeper` command → the lab's wrong clock and hanging disk | The two hidden flags have a file of their own, which is one of the eight that may import the lab. |
| `client` → `consensus/pki`, and `serve` → `record/results` | Both import nothing of their group, so they are listed in a lower layer and stay beside the code that explains them. |

`depguard` was the obvious enforcer. It takes a list of forbidden or allowed imports for each group, so a new group means an edit to
every list, and a folder that no list names is free to import anything. `internal/imports_test.go` states the order once, in ten
lines, and refuses a package that is in no layer. It runs in 0.1 s with `go test`, so a mistake shows before CI. We did not build the
`depguard` lists.

Groups of one layer may not import each other. That keeps the rules away from the disk, and the host away from the keeper.
Tests may import anything.
