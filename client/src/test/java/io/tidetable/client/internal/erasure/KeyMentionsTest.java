package io.tidetable.client.internal.erasure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.client.Row;
import io.tidetable.client.Schema;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.RowUpdate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyMentionsTest {
    private static final List<Catalog.Field> EVENT = List.of(
            field("user", FieldType.STRING), field("amount", FieldType.INTEGER), field("note", FieldType.STRING));
    private static final Catalog CATALOG = new Catalog(1, List.of(), List.of(new Catalog.Source("pay", EVENT, true)));
    private static final Schema LETTERS = new Schema(
            "letters",
            0,
            List.of(
                    field("cause", FieldType.STRING),
                    field("source", FieldType.STRING),
                    field("record", FieldType.BYTES)));

    private final KeyMentions mentions = new KeyMentions(List.of(bytes("u1"), bytes("ann lee"), bytes("6")));

    @Test
    void aDeadLetterIsFoundByAKeysBytesInAnyTextField() {
        assertThat(found("pay", event("u1", 1, ""))).isTrue();
        assertThat(found("pay", event("bob", 1, "a gift for ann lee."))).isTrue();
        assertThat(found("pay", event("bob", 1, "menu12"))).isTrue();
        assertThat(found("pay", event("u2", 1, "ann le"))).isFalse();
    }

    @Test
    void anErasureWaitsOnlyForRecordsThatHaveAKeyAsAWholeWord() {
        assertThat(mentions.inRecord(EVENT, event("bob", 1, "gift_u1-b"))).isTrue();
        assertThat(mentions.inRecord(EVENT, event("u12", 1, "menu1, u1é and ann leeds")))
                .isFalse();
    }

    @Test
    void aKeyCountsInABinaryFormWhateverStandsAroundIt() {
        List<Catalog.Field> raw = List.of(field("value", FieldType.BYTES));
        byte[] record =
                Row.of(new Schema("raw", 0, raw), List.of(bytes("\u0004u1B"))).packed();

        assertThat(mentions.inRecord(raw, record)).isTrue();
        assertThat(found("", record)).isTrue();
    }

    @Test
    void aNumberThatIsAKeyCounts() {
        assertThat(found("pay", event("bob", 6, ""))).isTrue();
        assertThat(found("pay", event("bob", -6, ""))).isFalse();
    }

    @Test
    void aNumberWhoseBytesSpellAKeyDoesNotCount() {
        // A string of one byte, and then 27, which is packed as '6'.
        assertThat(found("pay", event("\u0001", 27, ""))).isFalse();
    }

    @Test
    void recordsThatCannotBeDecodedAreSearchedAsBytes() {
        assertThat(found("", bytes("{\"user\": \"u1\", \"amount\": "))).isTrue();
        assertThat(found("", bytes("{\"user\": \"u2\", \"amount\": "))).isFalse();
        assertThat(found("", RowUpdate.CODEC.encode(new RowUpdate(1, bytes("u1"), true, List.of()))))
                .isTrue();
        // The amount is packed as a letter, so only its length shows where the key ends.
        byte[] cutShort = Arrays.copyOf(event("u1", 33, "long note"), 7);
        assertThat(found("backup:pay", cutShort)).isTrue();
        assertThat(found("pay", Arrays.copyOf(event("bob", 1, "for u1 and others"), 14)))
                .isTrue();
    }

    @Test
    void aKeyCountsInTheCauseButNotAsItsLineNumber() {
        assertThat(found("already claimed by u1 at Pay.java:7", "pay", event("bob", 1, "")))
                .isTrue();
        assertThat(found("already claimed by u2 at Pay.java:6", "pay", event("bob", 1, "")))
                .isFalse();
    }

    private boolean found(String source, byte[] record) {
        return found("", source, record);
    }

    private boolean found(String cause, String source, byte[] record) {
        return mentions.inDeadLetter(Row.of(LETTERS, List.of(cause, source, record)), CATALOG);
    }

    private static byte[] event(String user, long amount, String note) {
        return Row.of(new Schema("pay", 0, EVENT), List.of(user, amount, note)).packed();
    }

    private static Catalog.Field field(String name, FieldType type) {
        return new Catalog.Field(name, type, 100, List.of(), Long.MIN_VALUE, false);
    }

    private static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }
}
