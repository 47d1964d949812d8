# The ban recipe missed imported bans and deleted accounts

Found by a model that tried the manual's recipes.

**How it showed.** An imported ban blocked none of the account's videos, and deleting a banned account's row unblocked none. No later ban reached those videos either.

**Cause.** The recipe kept its count of slots in the row that clients write. An import replaces that row, and a delete removes it.

**Fix.** The count is in a table of its own, `channels`, which only the job writes. Looping to the larger of the counts before and after was rejected, since the count would still be lost for the next change.

**Cost.** A row for each account that uploads, and a ban passes one more stage.

**Elsewhere.** The other recipes keep all that a fold needs in the fold's own row, so they go on rightly after an import, a delete or an expiry. The examples were read for the same mistake, and do not have it.

**Test.** `RecipesTest.importsAndDeletesOfAnAccountReachItsVideos`.
