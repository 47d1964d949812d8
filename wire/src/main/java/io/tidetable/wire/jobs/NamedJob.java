package io.tidetable.wire.jobs;

/**
 * A job that runs in child processes of the nodes.
 *
 * @param number never given to another job, even of the same name
 * @param slot chooses its ports. A later job may get the slot of a removed one.
 */
public record NamedJob(long number, String name, int slot, JobResources resources, JobNames names) {
    private static final int SLOTS_PER_BLOCK = 3;
    private static final int FIRST_SPARE_PORT = 4;
    private static final int BLOCK_DISTANCE = 1000;

    /**
     * How far the base port of the job's process lies above that of its node. The process uses that port and the third after
     * it. So three jobs fit into a node's six spare ports, and each further three lie a thousand higher, clear of other nodes
     * on the same machine.
     */
    public int portOffset() {
        return slot / SLOTS_PER_BLOCK * BLOCK_DISTANCE + FIRST_SPARE_PORT + slot % SLOTS_PER_BLOCK;
    }

    /** Whether its processes have yet to found the job and deploy its first version. It takes no data until then. */
    public boolean isStarting() {
        return names.version() == 1 && !names.deployed();
    }

    NamedJob with(JobResources other) {
        return new NamedJob(number, name, slot, other, names);
    }

    NamedJob with(JobNames other) {
        return new NamedJob(number, name, slot, resources, other);
    }
}
