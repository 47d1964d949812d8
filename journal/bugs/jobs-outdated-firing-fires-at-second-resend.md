# An outdated firing ran at the second resend

Found by a model testing the running system.

**Cause:** it stayed a dead letter that could be sent again.

**Fix:** see [resent firings](jobs-resent-timer-lifts-newer-ban.md) (`ResentFiringsTest`).
