/**
 * The protocol of one node. It owns no thread, socket, file or clock, and reaches the world through {@link io.tidetable.core.spi}.
 * {@link io.tidetable.core.Node} is the way in. The words are in docs/glossary.md and docs/contributing/protocol.md.
 */
package io.tidetable.core;
