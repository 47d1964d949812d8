package io.tidetable.core.spi.storage;

import io.tidetable.wire.codec.Format;

/** The id of the cluster whose data this disk holds. */
public interface ClusterIdStore {
    /** 0 if the disk is new. A disk whose mark is missing or damaged is opened as empty, and its files are set aside. */
    long cluster();

    /** Records the id durably, before anything else is stored. */
    void claim(long cluster);

    /** Records durably that no release before that format's may open this disk, before anything is stored in that format. */
    void require(Format format);
}
