/** What a batch of events says about itself and its stream, beside the events. */
package io.tidetable.wire.batch;
