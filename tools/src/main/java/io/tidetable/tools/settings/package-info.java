/** Settings by name, from flags, variables and files, and the units of their values. */
package io.tidetable.tools.settings;
