# Without a quorum, the explorer's pages lost what they had shown

In Chromium, with three of five keepers killed: a host's page dropped its open epoch; a list of 60 refused claims became 600 rows of "passed"; a page by name became search results that never updated; the home page lost the last epoch's results; and a claim lost its name.

The cause was one special page that stood in for five routes, and for the others nothing. It knew no filter, query or pager, and each earlier fix had taught it one more case.

| option | result |
| --- | --- |
| Teach the special page filters, paging and names | Not built. It would be a second copy of every page. |
| Keep each address's last HTML | Not built. "Next" and another filter would lead nowhere, and "no verdict yet" would be shown stale. |
| Let a lone keeper answer about the open epoch | Not built. Every client would have to tell such answers from confirmed ones, and it gives nothing once no keeper answers. |
| Read the same page again from what is held | Chosen. The special page is deleted. |

The held record has the furthest summary seen, the facts read so far and those of a lone keeper, the last census, and the last answer to each question about one host. The templates are parsed twice, and the second set adds the warning and rewords the marks that deny a verdict. Any failure of the second reading shows "No quorum", since even "not found" would be an absence.

Four details mattered:

- A kept answer may be older than the facts, so a claim's facts are laid over it.
- A lone keeper may lag behind what was shown, so the held summary never goes back.
- At first answers were kept by request alone. The request for a host's epochs up to N is the same before and after N settles, so an outage in N+1 would have shown N as open. The key now has the last settled epoch.
- The warning's element is in every page, empty if there is a quorum. The script patches children by position, so a new first child would shift all the rest.

With a quorum it costs one small encoding and one cache entry for each call about a host, and no further call. Its memory was not measured; it is bounded at 4,096 answers. An explorer that has taken no census of the open epoch lists keys without names: taking one unasked would load keepers for no viewer.

The tests are in `held_test.go`, and `TestBrowserKeepsAHostsPageThroughAnOutage` follows a page by name in Chromium.
