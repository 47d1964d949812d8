/** What the status shows of one job: its stages, its Kafka topics and its reads. */
package io.tidetable.wire.view;
