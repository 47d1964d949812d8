# A sound post got 400 during a deploy

Found by the fault run `drills` in CI, in its check `recovery`.

**How it showed.** Two posts through one node got 400, "the job has changed since these events were checked", while a jar was being deployed. Nothing was applied, but a sender takes 400 as final and drops the events.

**Cause.** A port packs a post by its catalog, and the node that takes the batch refuses it if it knows a later one. The port then fetched the map and packed again, but only if the catalog had changed. Until a deploy has ended, the node that gives the map can be behind the node that refused.

**Fix.** That refusal has a detail of its own, `JOB_CHANGED`. `SendCall.submit` passes it on only once the client has a later catalog. If no node gives one in time, the answer is 503.

**Elsewhere.** `ingest` meets the same race with `SOURCE_GREW`, and already tries again with an unchanged catalog. Updates carry no catalog version.

**Cost.** One more stage on the future of each post.

**Test.** `CurrentAnswersTest.aPostThatMeetsADeployWaitsForItsCatalog`, which got 400 before the fix.
