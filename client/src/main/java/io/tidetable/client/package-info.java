/** The Java client. Start with {@link io.tidetable.client.Tidetable}. */
package io.tidetable.client;
