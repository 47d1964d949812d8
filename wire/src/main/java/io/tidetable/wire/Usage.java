package io.tidetable.wire;

import java.util.List;

/**
 * What one node's process has used since it started. The difference between two of these is the cost of the work in between.
 *
 * @param machine the same for nodes that share a machine, and so its packets and busy time
 * @param packets TCP segments that the machine has sent, acknowledgements and other programs' included
 * @param retransmissions those of them that were sent again
 * @param machineBusyMillis the time of all the machine's processors, less their idle time
 */
public record Usage(
        List<Threads> threads,
        long allocatedBytes,
        long diskBytes,
        long residentBytes,
        String machine,
        long packets,
        long retransmissions,
        long machineBusyMillis) {

    /**
     * The live threads that have one job.
     *
     * @param wakeUps how often one of them was put on a processor
     */
    public record Threads(String job, long userMillis, long kernelMillis, long wakeUps) {}
}
