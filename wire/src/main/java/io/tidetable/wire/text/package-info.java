/** Text that people write: small files, and the lists of strings that a field holds. */
package io.tidetable.wire.text;
