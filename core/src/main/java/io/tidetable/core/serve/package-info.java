/** Checking clients' requests, and answering reads and scans from committed epochs. Reads run on the callers' threads. */
package io.tidetable.core.serve;
