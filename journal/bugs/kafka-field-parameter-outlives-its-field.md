# A `field.NAME` parameter outlived its field

Found by a model testing the operator's tools.

**Shows:** after `replaces(dollars, "cents")`, where `cents` came from a header, every record was applied with 0 dollars. After the tombstone field was dropped, each tombstone was applied as an event of defaults.

**Cause:** parameters carry over a deploy. The decoder left out the parts of dropped fields, while other checks still counted them.

**Fix:** a replaced field's part is still filled, so the usual rule refuses a record that has only that value. A dropped field takes no tombstones. Both kinds of record become dead letters.

**Tests:** `NameRuleTest.oneThatFillsAReplacedField…` and `aTombstoneIsALetterOnceItsFieldHasBeenDropped`.
