# A lying relay delays a module (open)

**Found by** a model's independent test of the fixes to modules and relays. It came with the download in parts, which mends bug 47.

**How it shows.** A relay said that a small module had 1 MiB, and took 14 s over each part. Its hosts began work after 225 s, although another relay was honest. Behind a silent relay they began after 46 s.

**Cause.** Each of the 16 parts has its own time limit, the size is the relay's word, and the lie shows only at the end.

**Fix.** None has been tried. The finder suggests asking another relay for the next part after 30 s, and staying with the faster. There is no test yet.
