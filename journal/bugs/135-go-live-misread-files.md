# Bug 135: `go-live` misread files

A model tester found these on version 7, with exports as people save them. `go-live` shared the reader of `compare`, which moves no funds, and so lacked doubts that `credit` had.

| how it showed | cause | fix |
| --- | --- | --- |
| An owner's subtotal was credited: 2,300,000 for 1,250,000. | Only weights were searched for subtotals. | Balances are held to the rule of amounts. An owner's row that is the sum of its machines' is doubted wherever it stands. |
| "Opening balance" was loaded, and "Closing balance" ignored. | Only the first was a known title, and nothing doubted the other. | In every file, a column of funds is refused beside another title with its word, unless its own is just that word. |
| The score `2,5` made the balance 5. | The doubt about commas knew only groups of three digits. | In every file, a comma in a column with decimals is doubted if a number then stands in an unread column where other rows have none. |
| A short export closed 17 accounts, unsaid. | Only missing hosts with a score were counted. | All are counted and named, and over a tenth needs `--force`. |
| The true total of decimal scores was refused. | A total was whole, and had no say in how a cell was read. | It may have decimals, and chooses the reading. In every file it also confirms that `400,000` is thousands. |

The tests are `TestAMarketsTableIsHeldToTheRulesOfOtherFunds`, `TestAnAmountHasNoRivalAndIsPushedByNoDecimalComma`, `TestGoLiveDoubtsAnOwnersSubtotalWhereverItStands` and `TestGoLiveNamesTheHostsThatAShortFileLacks`.

**A wrong guess.** We first doubted a decimal comma in any unread column. `TestDittoMarksInAnyCellsAreReadRightlyOrRefused` then refused its plain files, so an unread column must show decimals in some row.

**The cost.** A table with whole scores and a later column of numbers that has gaps now needs a control total, since each full row reads just like `2,5`. If every row is split in that way, the file cannot be told from one with a full column of numbers. Its balances are then the decimals, which the check of funds refuses.
