/**
 * The records of the control log, and the values that they carry. These are stored formats: a record may gain a
 * component, but never loses or changes one.
 */
package io.tidetable.core.metadata.decision;
