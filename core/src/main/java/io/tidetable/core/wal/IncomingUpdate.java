package io.tidetable.core.wal;

import io.tidetable.core.message.LogEntry;
import io.tidetable.core.spi.Caller;
import io.tidetable.wire.Catalog;
import io.tidetable.wire.FieldType;
import io.tidetable.wire.Partitioning;
import io.tidetable.wire.Refusal;
import io.tidetable.wire.Reply;
import io.tidetable.wire.RowUpdate;
import io.tidetable.wire.RowUpdateReader;
import io.tidetable.wire.frame.UpdateFrame;
import java.util.Arrays;
import java.util.List;

/** An update that has not been logged yet, read in place from the inbox. The inbox uses it again, so only a {@link #copy} may be kept. */
public final class IncomingUpdate {
    final UpdateFrame request = new UpdateFrame();
    final RowUpdateReader body = new RowUpdateReader();

    @SuppressWarnings("NullAway.Init") // Set by open.
    Caller caller;

    // Set by describe.
    int partition;
    /** Its {@link PendingRows#key}. */
    long rowKey;
    /** With the request's high half, its {@link RequestId}. */
    long idLow;

    boolean conditional;
    /** The integers that it adds to. Field {@code n} has bit {@code n % 64}. */
    long addedFields;
    /** Whether {@link SumRisks} must track one of its amounts. */
    boolean hasLargeAmount;

    public UpdateFrame request() {
        return request;
    }

    /** @throws io.tidetable.wire.codec.MalformedException if the body is cut short */
    public RowUpdateReader openBody() {
        return body.open(request.bytes(), request.bodyStart(), request.bodyEnd());
    }

    public Caller caller() {
        return caller;
    }

    public void refuse(Refusal reason, String message) {
        caller.reply(new Reply.Refused(request.id(), reason, message));
    }

    void open(byte[] frames, int from, int to, Caller sender) {
        request.open(frames, from, to);
        caller = sender;
    }

    /** Call once the update has been checked against that catalog. */
    void describe(Catalog catalog, int partitions) {
        int table = openBody().table();
        long keyHash = body.keyHash();
        rowKey = PendingRows.key(caller.account(), RowUpdate.rowHash(table, keyHash));
        partition =
                table == 0 ? Partitioning.of(table, body.key(), partitions) : Partitioning.ofHash(keyHash, partitions);
        idLow = request.hasCallersKey()
                ? RequestId.lowOfKey(request.requestLow(), caller.account())
                : request.requestLow();
        conditional = false;
        addedFields = 0;
        hasLargeAmount = false;
        List<Catalog.Field> fields = catalog.tables().get(table).fields();
        while (body.nextEdit()) {
            conditional |= body.isCondition();
            if (body.isCondition() || fields.get(body.subject()).type() != FieldType.INTEGER) continue;
            if (body.add()) addedFields |= 1L << body.subject();
            hasLargeAmount |= SumRisks.growth(body) > 0;
        }
    }

    /** Of one that has been described. */
    IncomingUpdate copy() {
        var copy = new IncomingUpdate();
        byte[] frame = Arrays.copyOfRange(request.bytes(), request.start(), request.end());
        copy.open(frame, 0, frame.length, caller);
        var _ = copy.openBody();
        copy.partition = partition;
        copy.rowKey = rowKey;
        copy.idLow = idLow;
        copy.conditional = conditional;
        copy.addedFields = addedFields;
        copy.hasLargeAmount = hasLargeAmount;
        return copy;
    }

    long idHigh() {
        return request.requestHigh();
    }

    int idHash() {
        return RequestId.hash(idHigh(), idLow);
    }

    LogEntry.IdKind idKind() {
        if (request.hasCallersKey()) return LogEntry.IdKind.CALLERS_KEY;
        return request.erases() ? LogEntry.IdKind.ERASURE : LogEntry.IdKind.MADE_UP;
    }
}
