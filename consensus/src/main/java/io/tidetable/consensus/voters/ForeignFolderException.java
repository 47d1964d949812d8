package io.tidetable.consensus.voters;

/** The node's folder belongs to another cluster than its seeds do. */
public final class ForeignFolderException extends RuntimeException {
    ForeignFolderException(String node, long own, long seeds) {
        super(("the data folder of %s belongs to another cluster (%x) than its seeds (%x); "
                        + "start it with the right folder or an empty one")
                .formatted(node, own, seeds));
    }
}
