# Bug 2605: an S3 key that could not list archived nothing, with no reason given

**Found by** an independent test against stand-ins for tape and S3.

**How it showed.** S3 answers such a key 403 for an absent file. `status` said only "403 Forbidden".

**The cause.** The manual did not name `s3:ListBucket`, and a refusal did not say what was refused.

**The mend.** The manual and the error name the three permissions. Each refusal has its path, its method and S3's own code. Taking 403 for "absent" was rejected: the other site's mark could then go unseen, and an expired key would look like the loss of every file.

**The test.** `TestARefusalSaysWhatWasRefused`.

**The cost.** None.
