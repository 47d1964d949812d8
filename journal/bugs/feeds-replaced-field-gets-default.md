# A follower applied the default of a field that replaces another

Found by a model testing renamed fields, before 0.9.0 was released.

**How it showed.** An output gained `dollars` beside `cents`. A follower that was behind then declared `replaces(dollars, "cents")`. It applied the waiting records with 0 dollars.

**Cause.** The node checks no feed's batch for replaced fields, and the feed had no rule of its own.

**Fix.** An output's record packs just the fields that the output had when the record was made. So `Repacker` can tell a record from before the successor from one whose successor is 0. The feed stops at such a record, as it does at one that lacks a dropped field.

**Rejected.** The node's check for other senders goes by values, and would refuse a new record of 5 cents and 0 dollars. Dead letters would let later records of the same key overtake these.

**Test.** `RepackerTest`.
