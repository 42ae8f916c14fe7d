# Bug 102: a retention after an `apply`, a host was refused the file that it had always run with

**Found by.** The review of 0.2.0.

**How it showed.** One host's file had a comment that the others lacked. Once its revision was collected, that host could not restart.

**The cause.** Of a collected revision the catalog kept only the digest of one host's exact text.

**The fix.** `up` takes the file that its folder was first or last started with, whatever the catalog remembers. The catalog also keeps a digest of each collected
revision's checked network, by names and not by ids, so comments and order do not count on any host.

**The cost.** Eight more bytes for each revision, in a set that earlier versions keep. Another compiler may come to another digest; the exact text and the folder's own files still do then.

**The test.** `a_network_that_has_been_collected_is_known_whatever_its_comments_but_not_with_other_settings` in `topology/tests/checking.rs`.
