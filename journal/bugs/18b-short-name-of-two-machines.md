# Bug 18b: a short name funded the wrong machine

**Found by** a model's independent test of the rules and money.

**How it showed.** An owner had the adopted host `rack-1` and the new machine `acme/rack-1`. `assay owner fund rack-1 0` emptied the second.

**Cause.** The short form was tried first. Also, any failure of that look-up, even an outage, was taken for "no such machine".

**Fix.** A text that fits two of the owner's machines is refused, with a spelling for each. Letting the exact name win would have misled whoever had just typed `add --name rack-1`.

**Tests.** `TestAShortNameThatFitsTwoMachinesIsRefused` in `cmd/assay`.

**Cost.** One more look-up.
