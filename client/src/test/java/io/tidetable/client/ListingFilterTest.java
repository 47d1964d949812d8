package io.tidetable.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import java.util.List;
import org.junit.jupiter.api.Test;

class ListingFilterTest {
    private static final Schema TABLE = new Schema(
            "rows", 1, List.of(new Catalog.Field("score", FieldType.DOUBLE, 0, List.of(), Long.MIN_VALUE, false)));

    @Test
    void zeroFindsBothOfItsFormsAndNaNFindsItself() {
        assertThat(Listing.where(TABLE, "score", "0"))
                .accepts(entry(0.0), entry(-0.0))
                .rejects(entry(Double.MIN_VALUE), entry(Double.NaN));
        assertThat(Listing.where(TABLE, "score", "NaN")).accepts(entry(Double.NaN));
    }

    private static Listing.Entry entry(double score) {
        return new Listing.Entry(new byte[0], Row.of(TABLE, List.of(score)));
    }
}
