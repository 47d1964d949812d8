/** The protocol thread, the workers and their priorities, and what the process has used. */
package io.tidetable.node.threads;
