/** Reads whole tables and outputs at one committed epoch. */
package io.tidetable.core.scan;
