/**
 * What the name of a table, a source or a stream says about it. Names are the stored form, and rule R4 orders by them. Only
 * this package takes them apart: other code asks for a name's kind.
 */
package io.tidetable.wire.kind;
