# A listing of zeros left out negative zero

Found by a model testing the clients.

**Showed:** `where=d:0` gave 43 of 72 rows.

**Cause:** real values were compared by their bits, and a sum or a product can be -0.0.

**Fix:** equal numbers match too. NaN still finds NaN, and vectors still go by their bits.

**Test:** `ListingFilterTest`. **Cost:** none.
