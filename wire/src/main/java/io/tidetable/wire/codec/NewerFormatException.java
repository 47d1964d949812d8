package io.tidetable.wire.codec;

/** A value needs a later {@link Format} than the one in which it was to be written. */
public final class NewerFormatException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    NewerFormatException(String what, Format needed, Format written) {
        super(
                "%s needs Tidetable %s, and the cluster still works as %s: upgrade all nodes, and run 'tidetable upgrade finalize'"
                        .formatted(what, needed.release(), written.release()));
    }
}
