package io.tidetable.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidetable.core.metadata.decision.StreamId;
import io.tidetable.simulator.job.Ledger;
import io.tidetable.wire.Reply;
import io.tidetable.wire.Request;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Resends whose events end in the defaults of fields that the first sending lacked. Each letter is one event. */
class WidenedResendsTest extends Script {
    private static final int NARROW = 0;
    private static final int WIDE = 9;
    private static final String TWENTY = "abcdefghijklmnopqrst";

    @BeforeEach
    void begin() {
        serve();
    }

    @Test
    void theSameEventsAreProvedAndOthersStillDiffer() {
        send(0, NARROW, "abc");
        send(3, NARROW, TWENTY);
        restartAll();

        assertThat(send(0, WIDE, "abc" + TWENTY)).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(send(3, WIDE, TWENTY)).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(send(0, WIDE, "Xbc")).anyMatch(WidenedResendsTest::differs);
        assertThat(send(0, WIDE, "abX")).anyMatch(WidenedResendsTest::differs);
        assertThat(send(3, WIDE, TWENTY.replace('k', 'X') + "u")).anyMatch(WidenedResendsTest::differs);
        assertThat(next()).isEqualTo(23);
    }

    @Test
    void aRangeIsComparedAcrossBatches() {
        send(0, NARROW, "abc");
        send(3, NARROW, TWENTY);
        restartAll();

        assertThat(send(3, WIDE, "abcdefg", "hijXlmn", "opqrst", "u")).anyMatch(WidenedResendsTest::differs);
        assertThat(next()).isEqualTo(23);
        assertThat(send(3, WIDE, "abcdefg", "hijklmn", "opqrst", "u")).noneMatch(WidenedResendsTest::differs);
        assertThat(next()).isEqualTo(24);
    }

    @Test
    void theChecksumOfAStreamOfBothWidthsAccusesNobody() {
        send(0, NARROW, TWENTY);
        send(20, WIDE, TWENTY);
        restartAll();

        assertThat(send(0, WIDE, TWENTY + TWENTY)).singleElement().isInstanceOf(Reply.Committed.class);
        List<Reply> replies = send(0, WIDE, "abcdefg", "hijklmnopqrstabc", "defghijklmnopqrst");
        assertThat(replies).hasOnlyElementsOfType(Reply.Uncompared.class);
        assertThat(replies)
                .as("a producer would compare that checksum itself")
                .flatMap(reply -> ((Reply.Uncompared) reply).whole())
                .containsOnly(new Reply.Checksum(0, 0, 0));
        assertThat(send(0, WIDE, TWENTY + TWENTY.replace('k', 'X'))).anyMatch(WidenedResendsTest::differs);
    }

    @Test
    void aStreamOfOneWidthIsStillComparedWhole() {
        send(0, WIDE, TWENTY);
        restartAll();

        assertThat(send(0, WIDE, "abcdefg", "hijXlmn", "opqrst")).anyMatch(WidenedResendsTest::differs);
    }

    /** Shows an open bug: only so many widths are tried. */
    @Test
    void expectedToFailAResendThatGainedOver32BytesIsSaidToDiffer() {
        send(0, NARROW, "abc");

        assertThat(send(0, 32, "abc")).singleElement().isInstanceOf(Reply.Committed.class);
        assertThat(send(0, 33, "abc")).anyMatch(WidenedResendsTest::differs);
    }

    /** Shows an open bug: a producer that has changed nodes compares this checksum itself, and finds that it differs. */
    @Test
    void expectedToFailANewConnectionIsGivenTheChecksumOfAStreamThatBeganNarrower() {
        send(0, NARROW, TWENTY);
        restartAll();

        var reply = (Reply.Uncompared) send(7, WIDE, "hijklmn").getFirst();
        assertThat(reply.whole()).contains(state.stream(stream()).whole().toWire());
    }

    private static boolean differs(Reply reply) {
        return reply instanceof Reply.Conflict conflict && conflict.differs();
    }

    private long next() {
        return state.stream(stream()).next();
    }

    /** Sends consecutive batches over a new connection. */
    private List<Reply> send(long from, int zeros, String... batches) {
        List<Reply> replies = new ArrayList<>();
        var connection = new RecordingCaller(replies);
        long offset = from;
        for (String letters : batches) {
            int count = letters.length();
            Objects.requireNonNull(leader().incarnation())
                    .node()
                    .handle(
                            new Request.Produce(
                                    0, 0, stream().source(), "s", offset, offset + count, count, pack(letters, zeros)),
                            connection);
            offset += count;
        }
        within(10, () -> replies.size() == batches.length);
        return replies;
    }

    private static byte[] pack(String letters, int zeros) {
        var events = new ByteArrayOutputStream();
        letters.chars().forEach(letter -> {
            byte[] event = Ledger.event(
                    "e", new Ledger.Key(Ledger.ACCOUNTS, "a"), new Ledger.Key(Ledger.TARGETS, "t"), letter);
            event[0] += (byte) zeros; // its length
            events.writeBytes(event);
            events.writeBytes(new byte[zeros]);
        });
        return events.toByteArray();
    }

    private StreamId stream() {
        return new StreamId(state.job().catalog().sourceIndex("moves"), "s");
    }
}
