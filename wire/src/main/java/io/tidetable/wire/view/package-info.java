/** Parts of the status: the cluster's problems, and each job's stages, Kafka topics and reads. */
package io.tidetable.wire.view;
