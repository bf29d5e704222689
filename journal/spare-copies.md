# A closing post that outlives a site

**Decision.** A relay gives each closing post to a majority of the keepers, and all but one hold it as a *spare*. In a network of up to 10,000 hosts, a host sends it by three paths.
