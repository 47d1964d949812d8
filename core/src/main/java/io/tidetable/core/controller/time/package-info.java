/** Gives each epoch its batch time, and follows the sources' watermarks. */
package io.tidetable.core.controller.time;
