/** Facts that a catalog or a job's parameters hold, and how a field may change in a deploy. */
package io.tidetable.wire.catalog;
