# One reader took a relay out of service

**Found by** a model tester, at 42241152.

**How it showed.** With 2 Mbit/s from the keepers, one `assay follow` got nothing in 80 s. The relay left service 7 to 11 times, and hosts went unpaid.

**Cause.** A page is one message of 600 KB. It shared a connection with the relay's probes and feed, and only whole messages counted as signs of life. So the keeper seemed silent, all its calls were ended, and the page started over.

**Fix.** Each byte of an answer is a sign of life. Pages have a connection and a window of their own.

**Cost.** A third connection to each keeper, and 16 pages under way where there were 64. A reader still asks for whole pages on any link.

**Tests.** `TestAPageThatTakesSecondsPassesAThinLink`.
