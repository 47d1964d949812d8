# A job that sent to an output from a loop over `Set.of` did not load on most nodes

Found by a model attacking the fix of [the order of stages](engine-stage-order-differs-by-node.md).

**Cause:** an output's stages are named by a count, so one name was a sender in another round on another node.

**Fix:** the recorded order counts them within their round, where they are all alike. **Test:** `DeclaredOrderTest`.
