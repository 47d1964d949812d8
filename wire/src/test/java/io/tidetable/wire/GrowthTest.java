package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.wire.batch.StreamState;
import io.tidetable.wire.codec.Codec;
import io.tidetable.wire.codec.Format;
import io.tidetable.wire.codec.Lossy;
import io.tidetable.wire.codec.NewerFormatException;
import io.tidetable.wire.codec.NodeCodec;
import io.tidetable.wire.codec.Since;
import io.tidetable.wire.codec.StoredCodec;
import io.tidetable.wire.codec.Tag;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GrowthTest {
    record Before(int number, List<OldItem> items) {
        record OldItem(String name) {}
    }

    record After(
            int number, List<Item> items, @Since(Format.V6) Extra extra) {
        record Item(@Since(Format.V6) long size, String name) {}

        record Extra(boolean on, String text, List<Integer> numbers, FieldType type, StreamState state) {}
    }

    private static final Before BEFORE = new Before(3, List.of(new Before.OldItem("a")));
    private static final After AFTER = new After(
            3,
            List.of(new After.Item(7, "a")),
            new After.Extra(true, "t", List.of(1), FieldType.values()[1], new StreamState(new byte[] {1})));

    @Test
    void aRecordThatWasStoredBeforeItGrewHasZeroValues() {
        byte[] stored = Codec.of(Before.class).encode(BEFORE);

        assertThat(StoredCodec.of(After.class).decode(stored))
                .isEqualTo(new After(
                        3,
                        List.of(new After.Item(0, "a")),
                        new After.Extra(false, "", List.of(), FieldType.values()[0], StreamState.NONE)));
    }

    @Test
    void anEarlierFormatLeavesOutWhatItsReadersDoNotKnow() {
        assertThat(Codec.of(Before.class)
                        .decode(Codec.of(After.class, Format.V5).encode(AFTER)))
                .isEqualTo(BEFORE);
    }

    @Test
    void aStoredRecordComesBackWholeUnlessALaterReleaseWroteIt() {
        StoredCodec<After> codec = StoredCodec.of(After.class);
        byte[] stored = codec.encode(AFTER);
        assertThat(codec.decode(stored)).isEqualTo(AFTER);

        stored[1] = (byte) (Format.CURRENT.number() + 1);
        assertThatThrownBy(() -> codec.decode(stored)).hasMessageContaining("a later release");
    }

    record Grown(String name, @Since(Format.V8) long size) {}

    record Shelf(List<Grown> items) {}

    @Test
    void aStoredRecordThatHasNotGrownIsInTheOldestClientsFormat() {
        assertThat(StoredCodec.of(After.class).encode(AFTER)[1]).isEqualTo((byte) Format.OLDEST_CLIENT.number());
    }

    @Test
    void onlyAValueThatUsesANewComponentIsInTheNewFormat() {
        StoredCodec<Shelf> codec = StoredCodec.of(Shelf.class);
        var plain = new Shelf(List.of(new Grown("a", 0)));
        var sized = new Shelf(List.of(new Grown("a", 0), new Grown("b", 1)));

        assertThat(codec.encode(plain))
                .startsWith(0xff, Format.V7.number())
                .endsWith(Codec.of(Shelf.class, Format.V7).encode(plain));
        assertThat(codec.encode(sized)).startsWith(0xff, Format.V8.number());
        assertThat(codec.decode(codec.encode(plain))).isEqualTo(plain);
        assertThat(codec.decode(codec.encode(sized))).isEqualTo(sized);
    }

    record Mark(long offset, @Since(Format.NEXT) long line) {}

    @Test
    void aStreamsStateHasANewComponentOnlyOnceItsFormatIsActive() {
        StoredCodec<Mark> codec = StoredCodec.of(Mark.class);
        var grown = new Mark(1, 2);

        assertThatThrownBy(() -> codec.encode(grown)).isInstanceOf(NewerFormatException.class);
        assertThatThrownBy(() -> codec.encode(Format.CURRENT, grown)).isInstanceOf(NewerFormatException.class);
        assertThat(codec.decode(codec.encode(Format.NEXT, grown))).isEqualTo(grown);
        assertThat(codec.encode(Format.NEXT, new Mark(1, 0))).startsWith(0xff, Format.OLDEST_CLIENT.number());
    }

    @Test
    void aNodesOwnRecordIsInTheCurrentFormat() {
        assertThat(NodeCodec.of(After.class).encode(Format.CURRENT, AFTER)[1])
                .isEqualTo((byte) Format.CURRENT.number());
    }

    enum Colour {
        RED,
        @Since(Format.NEXT)
        BLUE
    }

    sealed interface Shape {
        @Tag(1)
        record Dot(Colour colour, @Since(Format.NEXT) Label label) implements Shape {}

        @Tag(2)
        @Since(Format.NEXT)
        record Line() implements Shape {}

        @Tag(3)
        record Shown(@Lossy Dot dot) implements Shape {}
    }

    record Label(byte[] text, long size) {}

    @Test
    void aNodesWriterRefusesWhatTheActiveFormatCannotHold() {
        NodeCodec<Shape> codec = NodeCodec.of(Shape.class);
        Label none = new Label(new byte[0], 0);
        var labelled = new Shape.Dot(Colour.RED, new Label(new byte[] {1}, 0));
        Map<String, Shape> tooNew =
                Map.of("Dot.label", labelled, "BLUE", new Shape.Dot(Colour.BLUE, none), "Line", new Shape.Line());

        tooNew.forEach((what, shape) -> {
            assertThatThrownBy(() -> codec.encode(Format.V8, shape))
                    .isInstanceOf(NewerFormatException.class)
                    .hasMessageContainingAll(what, "upgrade finalize");
            assertThatThrownBy(() -> Codec.of(Shape.class).encode(shape)).isInstanceOf(NewerFormatException.class);
            assertThat(codec.decode(codec.encode(Format.NEXT, shape)))
                    .usingRecursiveComparison()
                    .isEqualTo(shape);
        });
        assertThat(codec.encode(Format.V8, new Shape.Dot(Colour.RED, none))).containsExactly(0xff, 8, 0, 1, 0);
        assertThat(codec.encode(Format.V8, new Shape.Shown(labelled))).containsExactly(0xff, 8, 0, 3, 0);
    }
}
