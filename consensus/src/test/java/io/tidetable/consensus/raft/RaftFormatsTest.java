package io.tidetable.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidetable.consensus.voters.Ledger;
import io.tidetable.wire.codec.Codec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RaftFormatsTest {
    private static final Codec<Ledger> LEDGER = Codec.of(Ledger.class);

    @Test
    void aRecordCountsOnlyWholeAndInItsOwnTerm() {
        byte[] record = new byte[2 * Fragments.FRAGMENT_BYTES + 1];
        new Random(1).nextBytes(record);
        List<ByteString> parts = Fragments.cut(5, record);

        assertThat(join(5, parts)).containsExactly(record);
        assertThat(join(6, parts)).isEmpty();
        assertThat(join(5, List.of(parts.get(0), parts.get(2)))).isEmpty();
        assertThat(join(
                        5,
                        Stream.concat(parts.stream().limit(2), parts.stream()).toList()))
                .containsExactly(record);
        assertThat(join(5, Fragments.cut(5, new byte[0]))).containsExactly(new byte[0]);
    }

    @Test
    void aHeartbeatVouchesOnlyForWhatItChecked() {
        var followerWithAStaleTail = AppendEntriesReplyProto.newBuilder()
                .setResult(AppendResult.SUCCESS)
                .setNextIndex(14)
                .build();
        var heartbeat = AppendEntriesRequestProto.newBuilder()
                .setPreviousLog(TermIndex.valueOf(2, 10).toProto())
                .build();

        assertThat(RaftLinks.checkedPart(heartbeat, followerWithAStaleTail).getNextIndex())
                .isEqualTo(11);
        assertThat(RaftLinks.checkedPart(AppendEntriesRequestProto.getDefaultInstance(), followerWithAStaleTail)
                        .getResult())
                .isEqualTo(AppendResult.INCONSISTENCY);
    }

    @Test
    void aFileThatCannotBeStoredTakesNoRoom(@TempDir Path folder) throws IOException {
        Path taken = Files.createDirectory(folder.resolve("snapshot"));

        assertThatIOException().isThrownBy(() -> CheckedFile.write(taken, new CheckedFile.Content(1, new byte[100])));

        assertThat(CheckedFile.list(folder)).containsExactly(taken);
    }

    @Test
    void aFileIsReadOnlyIfWholeAndOfThisVersion(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("ledger");
        CheckedFile.write(file, LEDGER, Ledger.EMPTY);
        assertThat(CheckedFile.read(file, LEDGER)).contains(Ledger.EMPTY);

        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).putInt(0, 2);
        Files.write(file, bytes.array());
        assertThat(CheckedFile.read(file, LEDGER)).isEmpty();

        CRC32C crc = new CRC32C();
        crc.update(bytes.array(), 0, bytes.limit() - 4);
        Files.write(file, bytes.putInt(bytes.limit() - 4, (int) crc.getValue()).array());
        assertThatThrownBy(() -> CheckedFile.read(file, LEDGER)).hasMessageContaining("format version 2");
    }

    private static List<byte[]> join(long term, List<ByteString> parts) {
        Fragments fragments = new Fragments();
        return parts.stream()
                .map(part -> LogEntryProto.newBuilder()
                        .setTerm(term)
                        .setStateMachineLogEntry(
                                StateMachineLogEntryProto.newBuilder().setLogData(part))
                        .build())
                .flatMap(entry -> fragments.add(entry).stream())
                .toList();
    }
}
