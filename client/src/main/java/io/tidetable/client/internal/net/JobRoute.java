package io.tidetable.client.internal.net;

import io.tidetable.client.JobId;

/**
 * How a client reaches a named job. The job's maps give the addresses of its own processes, which only nodes need to reach.
 * A client connects to the node of each, and names the job.
 *
 * @param main what the client knows of the job main, and so of the directory
 * @param doubted runs when the job's map is in doubt, since the job may have been removed
 */
public record JobRoute(JobId job, int portOffset, ClusterView main, Runnable doubted) {
    /** The address of the job's process on the node of that address. */
    public String processOn(String node) {
        return shifted(node, portOffset);
    }

    String nodeOf(String process) {
        return shifted(process, -portOffset);
    }

    private static String shifted(String address, int ports) {
        int port = address.lastIndexOf(':') + 1;
        return address.substring(0, port) + (Integer.parseInt(address.substring(port)) + ports);
    }
}
