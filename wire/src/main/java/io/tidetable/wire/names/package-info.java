/** What jobs and deploys declare of the names in a source's events. */
package io.tidetable.wire.names;
