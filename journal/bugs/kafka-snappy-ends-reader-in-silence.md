# One snappy batch ended a reader's thread

Found by a model reading public bug reports. With a temporary folder that is `noexec` or read-only, snappy's native library could not be loaded. The error ended the reader, and `status` said only that the source was behind.

**Fix.** The library is [unpacked in the data folder](jobs-noexec-tmp-stops-named-jobs.md) on such a host. And the threads of readers, feeds and sinks now treat an `Error` like any other failure: `status` names it, and they try again.

Test: `ReaderTest`.
