/** Point updates, and the sessions that let a caller read its own. */
package io.tidetable.client.internal.update;
