/** Places in a partition's log, and what is remembered of its records to find out whether it is still the log that was read. */
package io.tidetable.kafka.log;
