# A node that had lost its files took no updates for a named job

Found by a model testing the core.

**How it showed.** After the scrub had repaired the data, the node's keys still could not be updated, and `status` was healthy.

**Cause.** Clients reached the job's process through a socket file in its data folder, which nothing made again.

**Fix.** The socket has an abstract address, and so no file. Each side checks the other's process id, in place of the folder's permissions. Making the file again was rejected: it needs a timer, and fails once the folder itself is gone.

**Test.** `JobTroubleTest.clientsReachAJobByNoFileThatTheScrubCannotRepair`.
