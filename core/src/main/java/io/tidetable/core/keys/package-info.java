/** What a partition keeps of callers' idempotency keys after their lifetime, so that a late retry is refused (R7). */
package io.tidetable.core.keys;
