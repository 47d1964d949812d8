# A stalled upload is not retried, and a locked bucket takes none

Found by a model reading the code.

**Shows:** against a stub, one answer of 400 `RequestTimeout` ended a backup. No upload had the `Content-MD5` that Object Lock needs.

**Cause:** retries went by the status alone, and the client sends no digest by itself.

**Fix:** that answer counts as a broken transfer, and each upload has the header. Neither was tried against Amazon's own service.

**Cost:** an MD5 of each file.

**Test:** `S3StoreTest`.
