/** The request ids that each partition has applied, so that a retry gets the first answer. */
package io.tidetable.core.idempotency;
