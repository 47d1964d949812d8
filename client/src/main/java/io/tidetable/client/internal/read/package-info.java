/** Point reads, and finding an epoch that is safe to read at. */
package io.tidetable.client.internal.read;
