package io.tidetable.wire.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.Samples;
import java.util.Arrays;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.EdgeCasesMode;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;

@PropertyDefaults(edgeCases = EdgeCasesMode.NONE)
class CodecTest {
    record Any(Request request, Reply reply, RowUpdate update) {}

    private static final Codec<Any> CODEC = Codec.of(Any.class, Format.CURRENT);

    @Provide
    Arbitrary<Any> messages() {
        return Samples.of(Any.class).map(Any.class::cast);
    }

    @Property(seed = "1", tries = 500)
    void everyMessageComesBackAsItWent(@ForAll("messages") Any message) {
        ByteBuf written = Unpooled.buffer();
        CODEC.write(written, message);

        assertThat(CODEC.size(message)).isEqualTo(written.readableBytes());
        assertThat(CODEC.decode(CODEC.encode(message)))
                .usingRecursiveComparison()
                .isEqualTo(message);
    }

    @Property(seed = "2", tries = 500)
    void aMessageCutShortOrTooLongIsMalformed(@ForAll("messages") Any message, @ForAll int choice) {
        byte[] bytes = CODEC.encode(message);

        for (int length : new int[] {Math.floorMod(choice, bytes.length), bytes.length + 1})
            assertThatThrownBy(() -> CODEC.decode(Arrays.copyOf(bytes, length))).isInstanceOf(MalformedException.class);
    }

    @Property(seed = "3", tries = 5000)
    void damagedBytesAreMalformedOrAMessageThatCanBeSentOn(@ForAll("messages") Any message, @ForAll long seed) {
        Any decoded;
        try {
            decoded = CODEC.decode(Samples.damage(CODEC.encode(message), seed));
        } catch (MalformedException expected) {
            return;
        }
        byte[] again = CODEC.encode(decoded);
        assertThat(CODEC.encode(CODEC.decode(again))).isEqualTo(again);
    }
}
