/** One node's data folder: the update journal, the history chunks, and the scrub that checks both. */
package io.tidetable.storage;
