/** Feeds: one node of a follower reads another job's table or output as a client, and sends it in as a stream. */
package io.tidetable.node.feeds;
