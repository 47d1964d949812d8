/** The threads that send events, read rows and update them on schedule. */
package io.tidetable.bench.drive;
