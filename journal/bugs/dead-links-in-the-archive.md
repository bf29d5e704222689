# The release archive's manual had dead links

**Found by** a model's independent test of the operator's tools.

**How it showed.** 14 links in the unpacked README and manual led nowhere.

**Cause.** They lead to the journal, `CONTRIBUTING.md` and the benchmarks' pages, which the archive left out.

**Fix.** It has every page.

**Test.** `TestTheReleaseArchivesAreStaticAndRunTheDemo` follows the links of the README and the manual.

**Cost.** The archive is larger by the journal. The journal's own links to source files lead nowhere in it.
