/** What nodes send each other, by receiver. Nodes of one cluster run one release, so these forms may change. */
package io.tidetable.core.message;
