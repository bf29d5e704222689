# `init` wrote `ca.pem` private, and said to publish it

**Found by** a model's independent test as a new user.

**Cause.** It was written by the function for secrets, which is the one that refuses to write over a file.

**Fix.** It is then written again for all to read, as `replace-authority` does. Our first version only did that, and would have written over another `ca.pem` in the folder.

**Test.** `TestInitWritesTheAuthoritysCertificateForAllToRead`. **Cost.** None.
