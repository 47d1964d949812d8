/** Gives a field its time in the field's own unit, whichever unit a record's schema says that the producer has used. */
package io.tidetable.kafka.time;
