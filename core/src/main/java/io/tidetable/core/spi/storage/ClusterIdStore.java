package io.tidetable.core.spi.storage;

/** The id of the cluster whose data this disk holds. */
public interface ClusterIdStore {
    /** 0 if the disk is new. A disk whose mark is missing or damaged is opened as empty, and its files are set aside. */
    long cluster();

    /** Records the id durably, before anything else is stored. */
    void claim(long cluster);
}
