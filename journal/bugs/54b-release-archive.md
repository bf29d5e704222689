# The release archive lacked the upgrade notes and the scenarios' modules

**Found by** a model's independent test as a new user.

**How it showed.** The archive had no `CHANGELOG.md`, which holds the only upgrade procedure. Two of its scenarios could not run, and the guide to benchmarks began with a missing example.

**Cause.** The list of files in `deploy/release` was older than all three.

**Fix.** It adds the changelog, the examples, the scenarios' modules and the API's schema. Links to the journal and the measuring tools still need the repository.

**Test.** `TestTheReleaseArchivesAreStaticAndRunTheDemo` looks for the changelog and for every module that a scenario names. **Cost.** A slightly larger archive.
