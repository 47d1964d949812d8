package io.tidetable.wire.codec;

/**
 * The binary form of a record in a node's own files, which is that of a {@link StoredCodec}. It is written in the cluster's active
 * format, so that the previous release can read it until the upgrade is finalized. Safe to share: keep it in a constant.
 */
public final class NodeCodec<T> {
    private final Class<T> type;
    private final Codecs<T> codecs;

    private NodeCodec(Class<T> type) {
        this.type = type;
        codecs = Codecs.exact(type);
    }

    public static <T> NodeCodec<T> of(Class<T> type) {
        return new NodeCodec<>(type);
    }

    /** @throws NewerFormatException if that format cannot hold the value */
    public byte[] encode(Format active, T value) {
        return StoredCodec.encode(active, codecs.in(active), value);
    }

    /** @throws MalformedException if the bytes are not a {@code T}, or a later release wrote them */
    public T decode(byte[] bytes) {
        return StoredCodec.decode(type, codecs, bytes);
    }
}
