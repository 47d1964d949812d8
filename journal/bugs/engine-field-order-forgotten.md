# A jar that had run was refused as a rollback

Found by a model attacking the fix of [the order of stages](engine-stage-order-differs-by-node.md). No release had it.

**Cause:** each deploy recorded only its own fields' places. After a deploy without that schema, nothing placed the old jar's fields as its waiting records have them.

**Fix:** the catalog keeps the places of dropped fields. **Test:** `DeclaredOrderTest`.
