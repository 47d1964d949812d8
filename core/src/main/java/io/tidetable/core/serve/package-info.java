/** Checks each client's request, and hands it to the part of the node that answers it. */
package io.tidetable.core.serve;
