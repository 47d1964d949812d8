/** One server process, which puts the protocol on real threads, sockets and disks. */
package io.tidetable.node;
