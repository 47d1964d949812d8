/** What jobs and deploys declare of the names in a source's events, and of a table's fields. */
package io.tidetable.wire.names;
