# A list of empty tokens counted as a token

Found by a model testing the clients.

**How it showed.** A read with `Tidetable-Session: ,` lacked its account's acknowledged update. A service makes that header when it joins two tokens that it does not have yet.

**Cause.** The gateway took any header that was not blank for a token, and so did not wait for the account's updates. The session then skipped the empty parts.

**Fix.** Empty parts are dropped when the header is read.

**Test.** `OwnUpdatesTest.emptyTokensAreNoToken`.
