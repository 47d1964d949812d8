package io.tidetable.wire.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import io.tidetable.wire.Turn;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateFrameTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 127, 128, 20_000})
    void itReadsWhatTheCodecWrites(int bodyBytes) {
        byte[] body = new byte[bodyBytes];
        Arrays.fill(body, (byte) -3);
        byte[] bytes = Request.CODEC.encode(new Request.Update(
                1, 2, 3, 4, -5, body, bodyBytes > 1, 6, 7, bodyBytes < 128, new Turn(8, 9, bodyBytes % 2 == 0)));
        assertThat(UpdateFrame.isOne(Unpooled.wrappedBuffer(bytes), 0, bytes.length))
                .isTrue();

        var in = new UpdateFrame();
        in.open(bytes, 0, bytes.length);
        byte[] found = Arrays.copyOfRange(bytes, in.bodyStart(), in.bodyEnd());
        var read = new Request.Update(
                in.id(),
                in.cluster(),
                in.requestHigh(),
                in.requestLow(),
                in.born(),
                found,
                in.timed(),
                in.beforeNanos(),
                in.keyMillis(),
                in.erases(),
                new Turn(in.chain(), in.turnNumber(), in.follows()));
        assertThat(Request.CODEC.encode(read)).isEqualTo(bytes);
    }

    @Test
    void aFrameThatIsTooShortOrTooLongIsLeftToTheCodec() {
        byte[] bytes = Request.CODEC.encode(new Request.Update(1, 2, 3, 4, 5, new byte[200]));
        for (int length = 0; length < bytes.length + 9; length++) {
            ByteBuf frame = Unpooled.wrappedBuffer(Arrays.copyOf(bytes, length));
            assertThat(UpdateFrame.isOne(frame, 0, length)).isEqualTo(length == bytes.length);
        }
    }

    @Test
    void itWritesAnAnswerAsTheCodecDoes() {
        var saved = new Reply.Saved(1, 2, 3, 4, 5);
        ByteBuf out = Unpooled.buffer();
        UpdateFrame.write(out, saved);
        assertThat(ByteBufUtil.getBytes(out)).isEqualTo(Reply.CODEC.encode(saved));
    }
}
