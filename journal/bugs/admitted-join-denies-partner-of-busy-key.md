# A left join denied a partner that it had turned away

Found by a model that tried the manual's stated exceptions.

**Shows:** one key has 3,000 impressions and then a click. 2,033 came out as not clicked, and `resend` removed the letters without giving their pairs.

**Cause:** the click was paired and then stored. The store failed at the key's limit, which undid the pairs and the marks on the impressions. A function that throws did the same.

**Fix:**

- A right record of `Within.after` is needed by no later record, so a full key pairs it and does not keep it.
- When any other right record becomes a dead letter in its turn, the join's stage gets a notice with its key and time. The notice marks the kept left records as matched, and leaves an entry of 17 bytes for later ones. Of several such entries in a row only the last is kept, so a full key always has room.
- A join's letters need `--out-of-order`, since they meet only what is still kept.

**Why a notice.** Lineage replaces a failed record by its letter, so that a replay need not fail in the same way. The marks therefore cannot be written by the failing fold. A stage of its own would change the stages' ids, which the catalog of an upgraded job cannot follow. So the notice is a record of the same stage, whose time lies below any real one.

**Rejected:** keeping a resent record as a letter whenever it finds no partner. Two late records that belong together could then never be resent.

**Left as it was:** a late right record counts as no partner. Its left records may have been given out already.

**Tests:** `JoinsTest.aFullKeyStillPairs…` and `aPartnerThatAFullKeyTurnsAwayIsNeverDenied`.
