package io.tidetable.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidetable.wire.codec.MalformedException;
import io.tidetable.wire.frame.ReadFrames;
import io.tidetable.wire.frame.ReadList;
import io.tidetable.wire.frame.RowFrames;
import io.tidetable.wire.frame.RowList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Reads and rows are also handled without the codec. Both ways must agree on every byte. */
class FramesTest {
    private static final List<String> ACCOUNTS = List.of("", "app", "app", "zoë", "a".repeat(130));

    private final SplittableRandom random = new SplittableRandom(1);
    private final ReadFrames frames = new ReadFrames();

    @Test
    void aFullBatchShowsTheFieldsThatTheCodecWrote() {
        for (int batch = 0; batch < 20; batch++) {
            List<Request.Read> sent = new ArrayList<>();
            frames.clear();
            while (sent.size() < ReadFrames.CAPACITY) {
                Request.Read read = anyRead(batch == 0 ? Limits.KEY_BYTES : random.nextInt(1, 200));
                sent.add(read);
                assertThat(add(Request.CODEC.encode(read))).isTrue();
            }
            for (int i = 0; i < frames.size(); i++) {
                assertSame(inPlace(i), sent.get(i));
                assertSame(frames.request(i), sent.get(i));
            }
        }
    }

    @Test
    void aDamagedReadIsOnlyTakenIfTheCodecReadsTheSameInIt() {
        int taken = 0;
        for (int i = 0; i < 20_000; i++) {
            byte[] whole = Request.CODEC.encode(anyRead(random.nextInt(1, 140)));
            byte[] frame = random.nextBoolean() ? whole : Arrays.copyOf(whole, random.nextInt(1, whole.length + 3));
            frame[random.nextInt(Math.min(frame.length, random.nextBoolean() ? 26 : 400))] = (byte) random.nextInt();
            frames.clear();
            if (!add(frame)) continue;
            assertSame(inPlace(0), Request.CODEC.decode(frame));
            taken++;
        }
        assertThat(taken).isBetween(5_000, 15_000);
    }

    @Test
    void otherRequestsAndIllegalKeysAreLeftToTheCodec() {
        for (Request other : List.of(
                read(0),
                read(Limits.KEY_BYTES + 1),
                read(8).from(ReadOptions.Copy.BORROWED).showing(ReadOptions.Updates.OWN, "app"),
                read(8).from(ReadOptions.Copy.STANDBY),
                new Request.GetMap(1)))
            assertThat(add(Request.CODEC.encode(other))).isFalse();
        assertThat(frames.size()).isZero();
    }

    @Test
    void rowsAreWrittenAsTheCodecWritesThemUntilThereIsNoRoom() {
        RowFrames replies = new RowFrames();
        for (boolean stale : new boolean[] {false, true}) {
            long epoch = random.nextLong();
            int version = random.nextInt();
            replies.begin(epoch, stale, version);
            ByteBuf expected = Unpooled.buffer();
            while (true) {
                byte[] row = bytes(random.nextInt(random.nextInt(50) == 0 ? 20_000 : 300));
                var reply = new Reply.Row(random.nextLong(), epoch, stale, version, random.nextBoolean(), row);
                if (!replies.add(reply.id(), reply.found(), row.length)) break;
                System.arraycopy(row, 0, replies.bytes(), replies.end() - row.length, row.length);
                Reply.CODEC.write(expected.writeInt(Reply.CODEC.size(reply)), reply);
            }
            assertThat(replies.end()).isGreaterThan(100_000);
            assertThat(Unpooled.wrappedBuffer(replies.bytes(), 0, replies.end()))
                    .isEqualTo(expected);
        }
    }

    @Test
    void aDamagedListGivesOnlyLegalReadsOrIsMalformed() {
        var list = new ReadList();
        int malformed = 0;
        for (int trial = 0; trial < 5000; trial++) {
            byte[] reads = new byte[100 * (ReadList.MAX_HEAD_BYTES + 3)];
            int end = 0;
            for (int i = 0; i < 100; i++) end = ReadList.putHead(reads, end, 0, Long.MAX_VALUE >> i, i % 2 == 0, 3) + 3;
            if (trial > 0) reads[random.nextInt(end)] = (byte) random.nextInt();
            list.open(new Request.ReadRows(
                    1,
                    2,
                    ReadOptions.PLAIN,
                    List.of(new Request.ReadTarget(1, Projection.ALL)),
                    Arrays.copyOf(reads, end)));
            try {
                while (list.advance()) {
                    for (int i = 0; i < list.size(); i++) {
                        Request.Read read = list.request(i);
                        assertThat(read.key().length).isBetween(1, Math.min(Limits.KEY_BYTES, end - list.keyStart(i)));
                        if (trial == 0)
                            assertSame(
                                    read,
                                    new Request.Read(
                                            read.id(),
                                            2,
                                            1,
                                            new byte[3],
                                            Long.MAX_VALUE >> read.id(),
                                            read.id() % 2 == 0,
                                            0));
                    }
                }
            } catch (MalformedException refused) {
                malformed++;
            }
        }
        assertThat(malformed).isBetween(1000, 4000);
    }

    @Test
    void aListOfRowsDeclinesThoseThatAreSkippedOrTooLargeOrOfAnotherEpoch() {
        var rows = new RowList();
        rows.begin(7, false, 1);
        assertThat(rows.add(1, false, 0)).isTrue();
        assertThat(rows.add(2, true, RowList.MAX_BYTES)).isFalse();
        assertThat(rows.add(3, true, 0)).isTrue();
        rows.begin(8, false, 1);
        assertThat(rows.add(4, true, 0)).isFalse();

        assertThat(rows.toReply(1).epoch()).isEqualTo(7);
        assertThat(rows.toReply(1).rows())
                .containsExactly(RowList.DECLINED, RowList.MISSING, RowList.DECLINED, RowList.FOUND);
    }

    private boolean add(byte[] frame) {
        return frames.add(Unpooled.buffer().writeZero(3).writeBytes(frame).writeZero(5), 3, frame.length);
    }

    /** The wait is not read in place, since only reads that need none are answered from there. */
    private Request inPlace(int i) {
        byte[] key = Arrays.copyOfRange(frames.bytes(), frames.keyStart(i), frames.keyStart(i) + frames.keyLength(i));
        int wait = ((Request.Read) frames.request(i)).waitMillis();
        var read = new Request.Read(
                        frames.id(i), frames.cluster(i), frames.table(i), key, frames.epoch(i), frames.exact(i), wait)
                .of(frames.fields(i));
        if (frames.takesBorrowed(i)) return read.from(ReadOptions.Copy.BORROWED);
        return frames.own(i) ? read.showing(ReadOptions.Updates.OWN, frames.account(i)) : read;
    }

    private static void assertSame(Request actual, Request expected) {
        assertThat(Request.CODEC.encode(actual)).isEqualTo(Request.CODEC.encode(expected));
    }

    private Request.Read anyRead(int keyBytes) {
        Request.Read read = read(keyBytes).of(new Projection(bytes(random.nextInt(3))));
        if (random.nextInt(4) == 0) return read.from(ReadOptions.Copy.BORROWED);
        return random.nextBoolean()
                ? read
                : read.showing(ReadOptions.Updates.OWN, ACCOUNTS.get(random.nextInt(ACCOUNTS.size())));
    }

    private Request.Read read(int keyBytes) {
        return new Request.Read(
                random.nextLong(),
                random.nextLong(),
                random.nextInt(),
                bytes(keyBytes),
                random.nextLong(),
                random.nextBoolean(),
                random.nextInt());
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
