# The explorer in use: search, phones and focus

Using the explorer on the demo showed faults that its tests had passed. Search lost the demo's cheats after 15 s. At 390 px a
reward of 400 read as 4. A live update moved the focus to another epoch's link.

## Finding a host that has left

Search looked in the newest epoch only. A cheat's account is soon dropped, so its name is then only in old epochs.

| option | why, or why not |
| --- | --- |
| search the accounts | One pass, but it misses just the hosts that people look for. |
| an index of names on each keeper | The quickest. But it is new stored state on the machines that count votes, and a new call for strangers to load. |
| follow the fact stream | Facts have keys and no names, and there are as many facts as host records. |
| read all epochs in the background from the start | It keeps a keeper busy for hours after each restart, even if nobody searches. |
| **each search reads unread epochs for 1 s, newest first** | No goroutine and no cost without searches. The page says how much it has covered, and updates until that is all. |

Only the last was built. On the demo, the first search read 10 epochs of about 200 hosts in 66 ms. At 100,000 hosts the first search
takes its whole second, and later ones 17 to 21 ms. The price is that a year of such epochs would take about ten hours to read, by
extrapolation from the census. A network of that size and age needs the keepers' index.

The directory has no limit of its own, since only the operator can open an account.

## Tables on a phone

Tables scrolled sideways within their card. The old test asked only that the page was no wider than the window, so it passed.
A shadow at the edge would have given a cue, but a clipped number still reads as a smaller one. Dropping columns hides the money.
So below 992 px each row is a block of labelled values, and above it cells may wrap. The test now looks at every element for
content wider than its box, and at every value for its label, at 360, 390 and 1,000 px.

## Focus

The script patches nodes by position, so a new first row turns the focused link into its neighbour. Matching nodes by key would keep it,
at the price of a key on every row and a longer script. It is enough to find the focused control again afterwards, by its ID or address.

If it is gone, as when the live page moves on to the next epoch, there are three choices. Holding the update back shows a stale
page for as long as someone rests on a link. Following the position is the fault itself. So the focus moves to the enclosing element,
where Enter does nothing and Tab goes on from the same place.

## Counting facts

A page uses exactly the facts that a quorum's summary counts. Under rules 3 a claim has an acceptance fact only if cover comes before its
verdict, and no count says how many do. The explorer therefore reads until both the outcomes and the accepted claims reach the summary's
counts. `client.ProveOutcome` had computed the settlement's number from the same counts, and now takes the next epoch's first fact, less one.

## Connections

With 2,000 viewers and a new explorer, up to 1,154 requests failed in a spell of 4 s, in four spells of six. The explorer allowed 4,096 requests
under way, but only 1,024 connections, and over HTTP/1.1 each request needs one. With 4,096 connections none failed, in six spells.

## The finer rules, as of version 7

Hosts' slots and bonds, and the turnout chart, come from a *census* of all an epoch's hosts, and the page gives its age if that is over 3 s. "Slots voted" counts first-committee slots, valid or not. "Invalid votes" are those on claims that were accepted and not ruled false.

### Without a quorum

Settled epochs, statements and search work while one keeper answers. Nothing is shown that another keeper gainsays, unless two agree on it. What only one has is its word alone. A name is then found only if the explorer has seen it, or a settled epoch has it. Other pages say "No quorum", with status 503 if they lack a final outcome, and show what is known. Present funds and owners are not shown, and a statement's download ends with the last settled epoch. A keeper that hangs delays pages once, by up to 2.5 s. Only the keepers' own page asks it each time.

### Limits

Viewers of one page share one reading of the record. The limits are shared too, so one client that asks for many different pages can make the explorer busy for all.

| what | limit |
| --- | --- |
| calls to keepers, a second | 10 for one page; 50 for the open epoch; 10 for keepers' status; 200 others |
| a host's page | 25 epochs and 75 lines |
| downloads | 4 at once. One that fails is cut off, so that it does not look complete. |
| connections, and requests under way | 4,096 |
| time to make a page | 8 s, or 12 s without a quorum; then "Too busy", with status 503 |
| kept in memory | the newest epoch and 5 others, and the last 4,096 hosts and names |

A search by part of a name reads unread epochs for 1 s, newest first, and says how far it has come. So after a restart, a search of a long history of 100,000 hosts takes hours to be complete. A whole name is found at once.
