package io.tidetable.engine.store;

import io.tidetable.engine.memory.KeyHash;
import io.tidetable.engine.memory.Memory;
import io.tidetable.wire.PackedReader;
import io.tidetable.wire.codec.MalformedException;

/** Applies the rows of a chunk that hold only what has changed, to the rows that the earlier checkpoints have left. It takes a batch of one table at a time. */
final class ChangeLoader {
    private final Partition partition;
    private final long epoch;
    private final byte[] chunk;
    private final long copy;
    private final WriterSpill spill;
    private final RowDraft draft;
    private final ProbeBatch probes = new ProbeBatch();
    /** Where each row's key starts in the chunk, behind its length. */
    private final int[] starts = new int[ProbeBatch.SIZE];

    private int count;

    /** @param copy the address of a copy of the chunk */
    ChangeLoader(Partition partition, long epoch, byte[] chunk, long copy) {
        this.partition = partition;
        this.epoch = epoch;
        this.chunk = chunk;
        this.copy = copy;
        spill = new WriterSpill(partition.store);
        draft = new RowDraft(spill);
    }

    /** Takes the row at whose key the reader stands, and returns whether the batch is full. */
    boolean add(int table, PackedReader in) {
        starts[count] = in.position();
        int keyLength = in.length();
        probes.set(count, table, KeyHash.of(copy + in.skip(keyLength), keyLength));
        in.skip(in.length());
        return ++count == starts.length;
    }

    void store(int table) {
        if (count == 0) return;
        partition.overwriteInTurn(epoch, () -> {
            draft.bind(partition, table, epoch, Long.MIN_VALUE, true);
            probes.touch(draft, table, count);
            probes.expectCold(draft, table, count);
            for (int i = 0; i < count; i++) apply(table, probes.probe(i), starts[i]);
            spill.leave(partition, true);
        });
        count = 0;
    }

    private void apply(int table, long probe, int start) {
        PackedReader in = new PackedReader(chunk, start, chunk.length);
        int keyLength = in.length();
        long key = copy + in.skip(keyLength);
        int end = in.length() + in.position();
        draft.expireAt(in.varint() == 0 ? Long.MAX_VALUE : Memory.getLong(copy + in.skip(Long.BYTES)));
        int fixedBytes = Math.toIntExact(in.varint());
        int tailBytes = Math.toIntExact(in.varint());

        draft.open(probe, key, keyLength);
        require(draft.exists, "changes a row that no earlier checkpoint has");
        draft.reserveTail(tailBytes);
        require(fixedBytes <= draft.fixedBytes, "has fields that the catalog lacks");
        for (long offset = 0; in.position() < end; ) {
            offset += in.varint();
            int length = in.length();
            require(offset >= 0 && offset + length <= (long) fixedBytes + tailBytes, "changes bytes outside a row");
            overwrite((int) offset, copy + in.skip(length), length, fixedBytes);
            offset += length;
        }
        require(draft.layout.tailBytesBefore(draft.fields, draft.fixedBytes) == tailBytes, "does not fit its row");
        partition.store.largeIntegers.markRow(table, draft.layout, draft.fields);
        draft.commit();
    }

    /** @param fixedBytes the size of the fixed part in the checkpoint. A later deploy may have added fields, which move the tail. */
    private void overwrite(int offset, long from, int length, int fixedBytes) {
        int inFixed = Math.clamp(fixedBytes - offset, 0, length);
        if (inFixed > 0) Memory.copy(from, draft.writable(offset, inFixed), inFixed);
        int inTail = length - inFixed;
        if (inTail > 0)
            Memory.copy(
                    from + inFixed, draft.writable(draft.fixedBytes + offset + inFixed - fixedBytes, inTail), inTail);
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) throw new MalformedException("a checkpoint of '" + draft.layout.shape.name() + "' " + otherwise);
    }
}
