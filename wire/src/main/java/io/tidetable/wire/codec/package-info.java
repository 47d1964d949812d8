/** The binary form of records, for messages and stored state. */
package io.tidetable.wire.codec;
